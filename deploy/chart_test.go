//go:build chart

// Package deploy tests the Helm chart without Kubernetes. It needs helm; see .ci/deploy.
package deploy

import (
	"context"
	"crypto/tls"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/certs"
	"intentledger/internal/tools/apiclient"
	"intentledger/internal/tools/localcluster/clustertest"
)

const patience = 3 * time.Minute

// A release is an installed chart. Its client calls the first pod, which no test stops.
type release struct {
	t    *testing.T
	pods []*pod
	key  string
	api  *apiclient.Client
	http *http.Client
}

func newRelease(t *testing.T, args ...string) *release {
	authority := t.TempDir()
	r := &release{t: t, pods: install(t, render(t, args...)["StatefulSet"], authority)}
	r.key = string(must(certs.ReadText(filepath.Join(authority, certs.FirstKeyFile))))
	caFile := filepath.Join(authority, certs.CAFile)
	r.api = must(apiclient.New(r.pods[0].Addr, apiclient.Credentials{Key: r.key, CAFile: caFile}))
	t.Cleanup(r.api.Close)
	trust := &tls.Config{RootCAs: must(certs.LoadPool(caFile))}
	r.http = &http.Client{Timeout: patience, Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: trust}}
	for _, p := range r.pods {
		r.awaitProbe(p, p.Startup, http.StatusOK)
	}
	return r
}

func (r *release) await(what string, holds func() bool) {
	r.t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.t.Fatalf("gave up waiting for %s", what)
		}
	}
}

func (r *release) awaitProbe(p *pod, probe probe, want int) {
	r.t.Helper()
	r.await(p.Name+probe.Get.Path+" to be "+http.StatusText(want), func() bool {
		res, err := r.http.Get(strings.ToLower(probe.Get.Scheme) + "://" + p.Addr + probe.Get.Path)
		if err != nil {
			return false
		}
		defer res.Body.Close()
		return res.StatusCode == want
	})
}

func (r *release) awaitStatus(what string, holds func(*v1.StatusResponse) bool) (status *v1.StatusResponse) {
	r.t.Helper()
	ctx, cancel := context.WithTimeout(r.t.Context(), patience)
	defer cancel()
	r.await(what, func() bool {
		var err error
		status, err = r.api.Admin.Status(ctx, &v1.StatusRequest{})
		return err == nil && holds(status)
	})
	return status
}

// init runs the command that the chart's notes give, as kubectl exec would.
func (r *release) init(flags ...string) (string, error) {
	args := []string{"init", "--key-file", "/dev/stdin", "--addr", r.pods[0].Addr, "--partitions", "2", "--timeout", patience.String()}
	cmd := exec.Command(clustertest.Binary(r.t, "intentledger"), append(args, flags...)...)
	cmd.Env, cmd.Stdin = append(os.Environ(), r.pods[0].env...), strings.NewReader(r.key+"\n")
	out, err := cmd.CombinedOutput()
	return string(out), err
}

func (r *release) create(flags ...string) *v1.StatusResponse {
	r.awaitStatus("the nodes to meet", func(s *v1.StatusResponse) bool { return len(s.Nodes) == len(r.pods) })
	if out, err := r.init(flags...); err != nil {
		r.t.Fatalf("init: %v: %s", err, out)
	}
	return r.awaitStatus("a whole cluster", r.whole)
}

// count returns the fewest replicas that any group has in one of the roles.
func count(s *v1.StatusResponse, roles ...string) int {
	var counts []int
	for _, group := range append([]*v1.PartitionStatus{s.Directory}, s.Partitions...) {
		inRole := 0
		for _, replica := range group.GetReplicas() {
			fullPart := replica.WaitsFor == "" || replica.Role == "waiting"
			if fullPart && slices.Contains(roles, replica.Role) {
				inRole++
			}
		}
		counts = append(counts, inRole)
	}
	return slices.Min(counts)
}

func (r *release) whole(s *v1.StatusResponse) bool {
	return s.Serving && count(s, "leader", "follower") == len(s.Partitions[0].Replicas)
}

func TestOnlyAWitnessOrEveryPeerLetsAPodBackIn(t *testing.T) {
	t.Parallel()
	r := newRelease(t)
	first, second, third := r.pods[0], r.pods[1], r.pods[2]
	r.awaitProbe(first, first.Liveness, http.StatusOK)
	r.awaitProbe(first, first.Readiness, http.StatusServiceUnavailable)
	created := r.create()
	for i, p := range r.pods {
		r.awaitProbe(p, p.Readiness, http.StatusOK)
		if member := created.Nodes[i].Member; member.Name != p.Name || member.Rack != p.Rack {
			t.Errorf("%s in %s is the member %v", p.Name, p.Rack, member)
		}
	}
	if out, err := r.init(); err == nil || !strings.Contains(out, "created already") {
		t.Errorf("a second init: %v: %s", err, out)
	}

	check(t, second.replace())
	r.awaitStatus("a replaced pod to rejoin", r.whole)

	// Its volume might be an old copy, and the node that is down might have the only other copy of a write.
	check(t, third.Kill(), second.replace())
	waiting := r.awaitStatus("the replaced pod to wait", func(s *v1.StatusResponse) bool { return count(s, "waiting") == 1 })
	if waiting.Serving {
		t.Error("a pod that nothing vouched for made a majority")
	}
	r.awaitProbe(second, second.Readiness, http.StatusServiceUnavailable)
	r.awaitProbe(second, second.Liveness, http.StatusOK)
	check(t, third.replace())
	r.awaitStatus("both replaced pods to rejoin", r.whole)

	// A container that restarts inside its pod keeps the witness.
	check(t, third.Kill(), second.Kill(), second.Start())
	r.awaitStatus("a restarted container to serve", func(s *v1.StatusResponse) bool { return s.Serving })
}

func TestAPodWithAWitnessVolumeServesBesideANodeThatIsDown(t *testing.T) {
	t.Parallel()
	const withWitness = "--set=witness.className=local-ssd"
	if claims := render(t, withWitness)["StatefulSet"].Spec.Claims; len(claims) != 2 || claims[1].Metadata.Name != "witness" {
		t.Fatalf("each pod claims %v", claims)
	}
	r := newRelease(t, withWitness)
	r.create()
	check(t, r.pods[2].Kill(), r.pods[1].replace())
	r.awaitStatus("the replaced pod to serve", func(s *v1.StatusResponse) bool { return s.Serving && count(s, "leader", "follower") == 2 })
}

// The pod serves clients, since its replicas of the other partitions have a majority. But some wait for the node that is down.
func TestAPodIsUnreadyUntilAllItsReplicasAreWhole(t *testing.T) {
	t.Parallel()
	r := newRelease(t, "--set=nodes=4")
	r.create("--partitions", "12")
	down, replaced := r.pods[3], r.pods[1]
	check(t, down.Kill(), replaced.replace())
	forClients := replaced.Readiness
	forClients.Get.Path = "/readyz"
	r.awaitProbe(replaced, forClients, http.StatusOK)
	r.awaitProbe(replaced, replaced.Readiness, http.StatusServiceUnavailable)
	check(t, down.Start())
	r.awaitProbe(replaced, replaced.Readiness, http.StatusOK)
}

func TestFiveCopiesServeWithOnePodDownAndAnotherReplaced(t *testing.T) {
	t.Parallel()
	r := newRelease(t, "--set=nodes=5")
	r.create("--replicas", "5")
	check(t, r.pods[4].Kill(), r.pods[1].replace())
	r.awaitStatus("three nodes to serve while one waits", func(s *v1.StatusResponse) bool { return s.Serving && count(s, "waiting") == 1 })
}

// A Job or a hook would run again on a new install, and make an empty cluster in place of a lost one.
func TestNothingInTheChartRunsInit(t *testing.T) {
	kinds := slices.Sorted(maps.Keys(render(t)))
	if !slices.Equal(kinds, []string{"PodDisruptionBudget", "Service", "StatefulSet"}) {
		t.Errorf("the chart has %v", kinds)
	}
}

func TestBadValuesAreNamed(t *testing.T) {
	for arg, want := range map[string]string{
		"--set=image=":          "image: give",
		"--set=nodes=2":         "nodes",
		"--set=replicas=5":      "replicas",
		"--set=memory=2":        "memory",
		"--kube-version=1.34.0": "zones=false",
	} {
		if out, err := helmTemplate(arg); err == nil || !strings.Contains(string(out), want) {
			t.Errorf("%s: want an error with %q, got %v: %s", arg, want, err, out)
		}
	}
}
