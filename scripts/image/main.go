// Image packs a static treepollen into a container image, with no daemon and no base image.
// It is a module of its own, so that the product does not depend on what it needs.
//
//	usage: image BINARY ARCH VERSION OUT.tar
package main

import (
	"archive/tar"
	"bytes"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"strings"
	"testing/fstest"

	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"golang.org/x/crypto/x509roots/fallback/bundle"
)

// nobody is the user, and the group, that images without a base commonly run as.
const nobody = 65532

func main() {
	log.SetFlags(0)
	if len(os.Args) != 5 {
		log.Fatal("usage: image BINARY ARCH VERSION OUT.tar")
	}
	if err := build(os.Args[1], os.Args[2], os.Args[3], os.Args[4]); err != nil {
		log.Fatal(err)
	}
}

func build(binary, arch, version, out string) error {
	tag, err := name.NewTag("treepollen:" + strings.ReplaceAll(version, "+", "_")) // A tag may have no plus.
	if err != nil {
		return err
	}
	files, err := filesWith(binary)
	if err != nil {
		return err
	}
	layer, err := tarball.LayerFromOpener(func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(files)), nil })
	if err != nil {
		return err
	}
	image, err := mutate.ConfigFile(empty.Image, &v1.ConfigFile{
		OS: "linux", Architecture: arch, RootFS: v1.RootFS{Type: "layers"},
		Config: v1.Config{
			Entrypoint: []string{"/bin/treepollen"}, Cmd: []string{"serve", "."}, Env: []string{"PATH=/bin"},
			User: fmt.Sprintf("%d:%d", nobody, nobody), WorkingDir: "/node", Volumes: map[string]struct{}{"/node": {}},
			Labels: map[string]string{"org.opencontainers.image.version": version, "org.opencontainers.image.licenses": "Apache-2.0"},
		},
	})
	if err != nil {
		return err
	}
	if image, err = mutate.AppendLayers(image, layer); err != nil {
		return err
	}
	return tarball.WriteToFile(out, tag, image)
}

// filesWith returns the image's file system as a tar. Auditors need the root certificates to reach logs.
func filesWith(binary string) ([]byte, error) {
	program, err := os.ReadFile(binary)
	if err != nil {
		return nil, err
	}
	var roots []byte
	for root := range bundle.Roots() {
		if root.Constraint == nil { // A PEM file cannot say that a root is trusted only in part.
			roots = append(roots, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: root.Certificate})...)
		}
	}
	var files bytes.Buffer
	archive := tar.NewWriter(&files)
	err = errors.Join(
		archive.AddFS(fstest.MapFS{
			"bin/treepollen":                    {Data: program, Mode: 0o755},
			"etc/ssl/certs/ca-certificates.crt": {Data: roots, Mode: 0o644},
		}),
		archive.WriteHeader(&tar.Header{Typeflag: tar.TypeDir, Name: "node/", Mode: 0o700, Uid: nobody, Gid: nobody}),
		archive.WriteHeader(&tar.Header{Typeflag: tar.TypeDir, Name: "tmp/", Mode: 0o1777}),
		archive.Close(),
	)
	return files.Bytes(), err
}
