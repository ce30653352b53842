package main

import (
	"crypto/x509"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/validate"
)

func TestTheUnpackedImageRuns(t *testing.T) {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	run := func(cmd *exec.Cmd) string {
		output, err := cmd.CombinedOutput()
		if t.Helper(); err != nil {
			t.Fatalf("%v: %v\n%s", cmd, err, output)
		}
		return string(output)
	}
	root, binary, file := t.TempDir(), filepath.Join(t.TempDir(), "treepollen"), filepath.Join(t.TempDir(), "image.tar")
	t.Setenv("CGO_ENABLED", "0")
	run(exec.CommandContext(t.Context(), "go", "build", "-C", "../..", "-o", binary, "./cmd/treepollen"))
	check(build(binary, runtime.GOARCH, "v1.2.0+test", file))

	image, err := tarball.ImageFromPath(file, nil)
	check(err)
	check(validate.Image(image))
	config, err := image.ConfigFile()
	check(err)
	unpack := exec.CommandContext(t.Context(), "tar", "-x", "-C", root)
	unpack.Stdin = mutate.Extract(image)
	run(unpack)
	run(exec.CommandContext(t.Context(), "chmod", "-R", "u+w", root))

	if said := run(exec.CommandContext(t.Context(), root+config.Config.Entrypoint[0], append(config.Config.Cmd, "--help")...)); !strings.Contains(said, "NODE_DIR") {
		t.Errorf("the image's command is not serve:\n%s", said)
	}
	roots, err := os.ReadFile(root + "/etc/ssl/certs/ca-certificates.crt")
	if check(err); !x509.NewCertPool().AppendCertsFromPEM(roots) {
		t.Error("the image has no root certificate")
	}
}
