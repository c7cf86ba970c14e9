//go:build chart

package deploy

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"intentledger/internal/common/certs"
	"intentledger/internal/server/storage"
	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func check(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// A manifest has the fields of a StatefulSet that a scheduler or a kubelet would act on.
type manifest struct {
	Kind     string
	Metadata struct{ Name string }
	Spec     struct {
		Replicas    int
		ServiceName string                                     `yaml:"serviceName"`
		Claims      []struct{ Metadata struct{ Name string } } `yaml:"volumeClaimTemplates"`
		Template    struct {
			Spec struct {
				Spread     []spread `yaml:"topologySpreadConstraints"`
				Containers []container
				Volumes    []struct {
					Name      string
					Projected struct{ Sources []struct{ Secret secret } }
				}
			}
		}
	}
}

type container struct {
	Args []string
	Env  []struct {
		Name, Value string
		ValueFrom   struct {
			FieldRef struct {
				FieldPath string `yaml:"fieldPath"`
			} `yaml:"fieldRef"`
		} `yaml:"valueFrom"`
	}
	Mounts []struct {
		Name string
		Path string `yaml:"mountPath"`
	} `yaml:"volumeMounts"`
	Startup   probe `yaml:"startupProbe"`
	Liveness  probe `yaml:"livenessProbe"`
	Readiness probe `yaml:"readinessProbe"`
}

type probe struct {
	Get struct{ Scheme, Path string } `yaml:"httpGet"`
}

type secret struct {
	Name  string
	Items []struct{ Key, Path string }
}

func helmTemplate(args ...string) ([]byte, error) {
	base := []string{"template", "ledger", "chart", "--namespace=travel", "--kube-version=1.35.0", "--set=image=intentledger:test"}
	return exec.Command("helm", append(base, args...)...).CombinedOutput()
}

// render returns the chart's manifests by kind.
func render(t *testing.T, args ...string) map[string]manifest {
	text, err := helmTemplate(args...)
	if err != nil {
		t.Fatalf("%v: %s", err, text)
	}
	manifests := map[string]manifest{}
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	for {
		var m manifest
		err := decoder.Decode(&m)
		if errors.Is(err, io.EOF) {
			return manifests
		}
		check(t, err)
		manifests[m.Kind] = m
	}
}

// A pod is the chart's container as a plain process. Its volumes are folders, and its host name
// and ports are a pair of ports on loopback.
type pod struct {
	*localcluster.Node
	container
	env      []string
	peerAddr string
}

// replace does what the deletion of a pod does: it keeps the volume, and loses /dev/shm.
func (p *pod) replace() error {
	return errors.Join(p.Terminate(), storage.ForgetWitness(p.peerAddr), p.Start())
}

// install starts the pods of a StatefulSet, in three zones. Every Secret is the one node's folder under authority.
func install(t *testing.T, set manifest, authority string) (pods []*pod) {
	secretDir := must(must(certs.OpenAuthority(authority)).IssueNode("127.0.0.1"))
	base, held, err := localcluster.ReservePorts(0, 2*set.Spec.Replicas)
	check(t, err)
	for _, port := range held {
		t.Cleanup(func() { port.Close() })
	}
	var dns []string
	for i := range set.Spec.Replicas {
		p := &pod{
			Node:      &localcluster.Node{Name: fmt.Sprint(set.Metadata.Name, "-", i), Rack: fmt.Sprint("zone-", i%3)},
			container: set.Spec.Template.Spec.Containers[0],
		}
		p.Addr, p.peerAddr = fmt.Sprint("127.0.0.1:", base+2*i), fmt.Sprint("127.0.0.1:", base+2*i+1)
		dns = append(dns, p.Name+"."+set.Spec.ServiceName+".travel.svc.cluster.local:7400", p.Addr)
		pods = append(pods, p)
	}
	for _, p := range pods {
		root := t.TempDir()
		onLoopback := append([]string{"--listen=:7400", "--listen=" + p.Addr}, dns...)
		for _, mount := range p.Mounts {
			onLoopback = append(onLoopback, mount.Path, folderOf(t, mount.Name, root))
		}
		p.expand(t, strings.NewReplacer(onLoopback...))
		p.LogFile = filepath.Join(root, "log")
		projectSecrets(t, set, secretDir, root)
		check(t, p.Start())
		t.Cleanup(func() {
			check(t, p.Kill(), storage.ForgetWitness(p.peerAddr))
			if t.Failed() {
				t.Logf("the log of %s ends with:\n%s", p.Name, p.LogTail())
			}
		})
	}
	return pods
}

// folderOf puts a witness in memory, since a node refuses one on its data's file system.
func folderOf(t *testing.T, volume, root string) string {
	if volume != "witness" {
		return filepath.Join(root, volume)
	}
	dir := must(os.MkdirTemp("/dev/shm", volume))
	t.Cleanup(func() { check(t, os.RemoveAll(dir)) })
	return dir
}

// expand works out the pod's environment and command line, as a kubelet would.
func (p *pod) expand(t *testing.T, onLoopback *strings.Replacer) {
	fields := map[string]string{"metadata.name": p.Name, "metadata.labels['topology.kubernetes.io/zone']": p.Rack}
	var variables []string
	resolve := func(text string) string { return onLoopback.Replace(strings.NewReplacer(variables...).Replace(text)) }
	for _, variable := range p.Env {
		value := resolve(variable.Value) + fields[variable.ValueFrom.FieldRef.FieldPath]
		variables = append(variables, "$("+variable.Name+")", value)
		p.env = append(p.env, variable.Name+"="+value)
	}
	p.Argv = append(append([]string{"env"}, p.env...), clustertest.Binary(t, "intentledger"))
	for _, arg := range p.Args {
		arg = resolve(arg)
		// The node would look the name up, or listen on every interface.
		if strings.Contains(arg, ".svc") || strings.HasSuffix(arg, ":7400") {
			t.Fatalf("%s is not the address of a pod", arg)
		}
		p.Argv = append(p.Argv, arg)
	}
}

func projectSecrets(t *testing.T, set manifest, secretDir, root string) {
	for _, volume := range set.Spec.Template.Spec.Volumes {
		for _, source := range volume.Projected.Sources {
			for _, item := range source.Secret.Items {
				path := filepath.Join(root, volume.Name, item.Path)
				check(t, os.MkdirAll(filepath.Dir(path), 0o700), os.Symlink(filepath.Join(secretDir, item.Key), path))
			}
		}
	}
}
