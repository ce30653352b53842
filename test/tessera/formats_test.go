package tessera

import (
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	formats "github.com/transparency-dev/formats/note"
	"github.com/transparency-dev/formats/proof"
	"github.com/transparency-dev/tessera"
	"golang.org/x/mod/sumdb/note"

	"keelstone.example/treepollen/internal/machine/must"
)

// run returns a command's output. It must end with the status that is wanted.
func (n *network) run(want int, args ...string) string {
	n.t.Helper()
	command := exec.CommandContext(n.t.Context(), binary, args...)
	command.Dir = filepath.Dir(n.logs)
	output, err := command.CombinedOutput()
	if command.ProcessState.ExitCode() != want {
		n.t.Fatalf("%q: %v, want status %d\n%s", args, err, want, output)
	}
	return string(output)
}

func (n *network) save(name string, content []byte) string {
	must.Do(os.WriteFile(filepath.Join(filepath.Dir(n.logs), name), content, 0o600))
	return name
}

// The log's signatures, its reading of the policy and the tlog-proof all come from other people's code.
func TestAnMLDSALogUnderTheNetworksPolicy(t *testing.T) {
	t.Parallel()
	log := newLog(t)
	private, public, err := formats.GenerateMLDSAKey(origin)
	must.Do(err)
	log.signer, log.config.Key = must.Get(formats.NewMLDSASigner(private)), public
	log.serve()
	log.config.URL, log.config.URLs = log.config.URL+"gone/", []string{log.config.URL}
	n := startNetwork(t, log.config)
	auditor := n.Auditors[0]

	policy := []byte(n.run(0, "directory", "policy", "--dir", auditor.Dir, auditor.URL))
	log.grow(quickly().WithWitnesses(must.Get(tessera.NewWitnessGroupFromPolicy(policy)), nil), 50)
	forked := log.fork().grow(quickly(), 50)

	vkey := strings.TrimSpace(n.run(0, "vkey", "--ml-dsa", auditor.Dir))
	witness := must.Get(tessera.NewWitness(vkey, must.Get(url.Parse(auditor.URL))))
	common := log.grow(quickly().WithWitnesses(tessera.NewWitnessGroup(1, witness), nil), 50)
	must.Get(note.Open(common, note.VerifierList(must.Get(formats.NewMLDSAVerifier(vkey)))))
	n.awaitSize(100)

	n.save("policy", policy)
	pollinate := func(want int, checkpoint []byte) string {
		file := n.save("file.tlog-proof", proof.TLogProof{Index: 7, Hashes: [][32]byte{{1}}, Checkpoint: checkpoint, ExtraData: []byte("x")}.Marshal())
		return n.run(want, "pollinate", "--state", "state", "--logs", "policy", "--policy", "policy", "--relay", n.Relays[0].URL, "--wait", "0", "--no-fetch", file)
	}
	n.handIn(common)
	await(t, "the policy's quorum proves the head", func() bool { return strings.Contains(pollinate(0, common), "proven, let go") })
	pollinate(3, forked)
	for range 50 {
		n.handIn(common)
	}
	n.awaitProof(forked)
}
