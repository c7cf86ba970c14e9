//go:build packages

package packages

import (
	"archive/zip"
	"bytes"
	"crypto/x509"
	"debug/buildinfo"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"

	"intentledger/internal/tools/localcluster/clustertest"
)

func TestTheChecksumsCoverEveryFile(t *testing.T) {
	m := newMachine(t)
	m.dir = dist
	checked := m.run("shasum", "-a", "256", "-c", "SHA256SUMS")
	if files := must(os.ReadDir(dist)); strings.Count(checked, ": OK\n") != len(files)-1 {
		t.Errorf("of %d files, these are checked:\n%s", len(files), checked)
	}
	if chart := m.run("helm", "show", "chart", built("-chart.tgz")); !strings.Contains(chart, "appVersion: "+version) {
		t.Errorf("the chart is:\n%s", chart)
	}
}

func platformOf(program []byte) string {
	settings := map[string]string{}
	for _, s := range must(buildinfo.Read(bytes.NewReader(program))).Settings {
		settings[s.Key] = s.Value
	}
	return settings["GOOS"] + "-" + settings["GOARCH"]
}

// Only one platform's programs can be run here. The others must at least be where pip and a registry would look for them.
func TestEachPlatformGetsItsOwnProgram(t *testing.T) {
	m := newMachine(t)
	m.run("python3", "-m", "venv", "env")
	tags := map[string]string{
		"linux-amd64": "manylinux_2_17_x86_64", "linux-arm64": "manylinux_2_17_aarch64", "darwin-amd64": "macosx_14_0_x86_64", "darwin-arm64": "macosx_14_0_arm64",
	}
	for target, tag := range tags {
		if target != platform && os.Getenv("PLATFORMS") != "all" {
			continue
		}
		archived := m.run("tar", "-x", "-O", "-f", built("-"+target+".tar.gz"), "intentledger-"+version+"-"+target+"/intentledger")
		if got := platformOf([]byte(archived)); got != target {
			t.Errorf("the archive for %s has a program for %s", target, got)
		}
		m.run("env/bin/pip", "download", "--no-index", "--no-deps", "--find-links", dist, "--platform", tag, "--dest", target, "intentledger")
		wheel := must(zip.OpenReader(must(filepath.Glob(m.path(target + "/*.whl")))[0]))
		defer wheel.Close()
		if program := must(fs.ReadFile(wheel, "intentledger-"+version+".data/scripts/intentledger")); string(program) != archived {
			t.Errorf("the wheel for %s has another program than the archive", target)
		}
		if arch, isLinux := strings.CutPrefix(target, "linux-"); isLinux && string(must(os.ReadFile(m.unpackImage(arch)+"/intentledger"))) != archived {
			t.Errorf("the image for %s has another program than the archive", target)
		}
	}
}

func TestAWheelRunsTheReadmeWithNoGo(t *testing.T) {
	m := newMachine(t)
	m.run("python3", "-m", "venv", "env")
	m.run("env/bin/pip", "install", "--no-index", "--no-deps", "--find-links", dist, "intentledger") // So never another's package of that name.
	m.run("env/bin/pip", "install", "-c", filepath.Join(checkout, "sdk/python/requirements-dev.txt"), must(filepath.Glob(built("-*linux*" + wheelArch() + ".whl")))[0])
	path := "PATH=" + m.path("env/bin")
	m.write("first.py", firstBlock("README.md", "python"))
	if said := m.only(path, m.only(path).dev("intentledger")).run("python", "first.py"); said != firstBlock("README.md", "text") {
		t.Errorf("the README's program prints %q", said)
	}
	m.only("PATH=/nowhere").run("env/bin/python", "-c", "from intentledger.testing import LocalLedger\nwith LocalLedger(): pass")
}

func wheelArch() string {
	return map[string]string{"amd64": "x86_64", "arm64": "aarch64"}[runtime.GOARCH]
}

func TestTheNpmPackageWorksInABundleWithNothingBesideIt(t *testing.T) {
	m := newMachine(t)
	m.run("tar", "-x", "-f", built("-"+platform+".tar.gz"), "--strip-components", "1")
	addr := m.dev("./intentledger")
	program := firstBlock("docs/sdk.md", "ts")
	var want string
	for _, line := range regexp.MustCompile(`// Prints: (.*\n)`).FindAllStringSubmatch(program, -1) {
		want += line[1]
	}
	imports := regexp.MustCompile(`(?m)^import .*\n`) // CommonJS has no await outside a function.
	m.write("first.ts", fmt.Sprintf("%svoid (async () => {\n%s})();", strings.Join(imports.FindAllString(program, -1), ""), imports.ReplaceAllString(program, "")))
	m.write("package.json", `{"type": "module"}`)
	m.run("npm", "install", "--no-audit", "--no-fund", built(".tgz"), "esbuild@0.28.2", "webpack@5.114.6")
	esbuild := func(args ...string) {
		m.run(append([]string{"node_modules/.bin/esbuild", "first.ts", "--platform=node", "--target=node20"}, args...)...)
	}
	esbuild("--bundle", "--minify", "--format=esm", "--outfile=out/esbuild.mjs")
	esbuild("--bundle", "--format=cjs", "--outfile=out/esbuild.cjs")
	esbuild("--outfile=first.js")
	m.run("node", "--input-type=commonjs", "-e", `require("webpack")(
		{mode: "production", target: "node", entry: "./first.js", output: {path: process.cwd() + "/out", filename: "webpack.cjs"}},
		(error, stats) => { if (error || stats.hasErrors() || stats.hasWarnings()) throw error ?? stats.toString(); })`)
	m.run("rm", "-r", "node_modules")
	for _, bundle := range []string{"esbuild.mjs", "esbuild.cjs", "webpack.cjs"} {
		if said := m.run(addr, "node", "out/"+bundle); said != want || want == "" {
			t.Errorf("%s prints %q, not %q", bundle, said, want)
		}
	}
}

// unpackImage has another's reader of images pick an architecture, and returns the folder of its files.
func (m machine) unpackImage(arch string) string {
	blobs, root := m.path("blobs-"+arch), m.path("root-"+arch)
	m.run("skopeo", "--insecure-policy", "--override-arch", arch, "copy", "oci-archive:"+built("-image.tar")+":"+version, "dir:"+blobs)
	var manifest struct{ Layers []struct{ Digest string } }
	if err := json.Unmarshal(must(os.ReadFile(blobs+"/manifest.json")), &manifest); err != nil {
		m.t.Fatal(err)
	}
	m.run("mkdir", "-m", "755", root)
	for _, layer := range manifest.Layers {
		m.run("tar", "-x", "-f", filepath.Join(blobs, strings.TrimPrefix(layer.Digest, "sha256:")), "-C", root)
	}
	return root
}

func TestTheImageServesAsItsUserWithOnlyItsOwnFiles(t *testing.T) {
	m := newMachine(t)
	root := m.unpackImage(runtime.GOARCH)
	if roots := must(os.ReadFile(root + "/etc/ssl/certs/ca-certificates.crt")); !x509.NewCertPool().AppendCertsFromPEM(roots) {
		t.Error("the image trusts no public authority")
	}
	if os.Geteuid() != 0 {
		t.Skip("the rest needs root, for chroot")
	}
	var image struct {
		Config struct {
			User       string
			Entrypoint []string
		}
	}
	if err := json.Unmarshal([]byte(m.run("skopeo", "inspect", "--config", "oci-archive:"+built("-image.tar"))), &image); err != nil {
		t.Fatal(err)
	}
	m.run("mkdir", "-p", "-m", "1777", root+"/dev/shm") // An engine mounts this.
	inImage := func(line string) []string {
		return slices.Concat([]string{"chroot", "--userspec", image.Config.User, root}, image.Config.Entrypoint, strings.Fields(line))
	}
	m = m.only("PATH=" + os.Getenv("PATH"))
	addr := fmt.Sprint("127.0.0.1:", clustertest.FreePorts(t, 2))
	m.serve(m.command(inImage("node --name n0 --rack r0 --data /var/lib/intentledger --listen "+addr)...), func() bool {
		return m.command(inImage("init --replicas 1 --addr "+addr)...).Run() == nil
	})
	if said := m.run(inImage("backup --to /tmp/backup --addr " + addr)...); !strings.Contains(said, "has all that cluster") {
		t.Errorf("a backup says %q", said)
	}
}

func TestAMistakeBuildsNothing(t *testing.T) {
	m := newMachine(t)
	for line, want := range map[string]string{
		"new": "usage", ". linux/amd64": "exists already", "new linux/amd64 plan9/386": "no release for plan9/386", "absent/new linux/amd64": "there is no folder absent",
	} {
		said, err := m.command(append([]string{checkout + "/deploy/release"}, strings.Fields(line)...)...).CombinedOutput()
		if err == nil || !strings.Contains(string(said), want) || len(must(os.ReadDir(m.dir))) > 0 {
			t.Errorf("%s: %v: %s", line, err, said)
		}
	}
}
