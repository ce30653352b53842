package clients

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"keelstone.example/treepollen/client"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/test/harness"
)

// shareAmong puts the network under two of the keepers with these folders. The first proposes, and the signers approve in turn.
func (w *world) shareAmong(folders []string, signers ...string) {
	var keys []string
	for _, folder := range folders {
		keys = append(keys, strings.TrimSpace(w.run(0, "", "directory", "key", "--own", "--dir", w.path(folder))))
	}
	w.run(0, "", "directory", "pull", "--dir", w.path(folders[0]), w.Auditors[0].URL)
	source := regexp.MustCompile(`(?m)^keepers.*\n`).ReplaceAll(must.Get(os.ReadFile(w.path(folders[0]+"/directory.toml"))), nil)
	w.write(folders[0]+"/directory.toml", fmt.Appendf(nil, "keepers = ['%s']\nkeepers_needed = 2\n%s", strings.Join(keys, "', '"), source))
	file := w.path(folders[0] + "/proposal.json")
	words := strings.Fields(w.run(0, "added keeper", "directory", "propose", "--dir", w.path(folders[0]), file))
	for _, signer := range signers {
		w.run(0, "", "directory", "approve", "--dir", w.path(signer), file, words[len(words)-1])
	}
	w.run(0, "has the directory", "directory", "push", "--dir", w.path(signers[len(signers)-1]), w.Auditors[0].URL)
	for _, node := range w.Nodes() {
		harness.Await(w.t, node.Name+" follows the keepers", func() bool { return bytes.Contains(get(w.t, node.URL+"/v1/directory"), []byte(keys[2])) })
	}
}

// withOtherShares gives copies of an edition by two of three keepers, with the two signatures dropped, doubled or moved.
func withOtherShares(signed string) (cases []string) {
	const roster, share = 2 + 3*32, 65
	encoded := strings.Fields(signed)[4]
	joint := must.Get(base64.StdEncoding.DecodeString(encoded))
	members, first, second := joint[:roster], joint[roster:roster+share], joint[roster+share:]
	for _, parts := range [][][]byte{
		{members}, {members, first}, {members, first, first}, {members, second, first}, {members, first, second, second},
		{members, first, {3}, second[1:]}, {{1}, members[1:], first}, {{0}, members[1:]}, {first[1:]},
	} {
		cases = append(cases, strings.Replace(signed, encoded, base64.StdEncoding.EncodeToString(slices.Concat(parts...)), 1))
	}
	return cases
}

func TestBothClientsNeedEnoughKeepers(t *testing.T) {
	inEachEngine(t, func(t *testing.T, js engine) {
		w := newWorld(t)
		visit := func(serial uint64) {
			c := must.Get(client.Open(client.Config{Keeper: w.keeper, Directory: w.Relays[0].URL, StateFile: w.path("state")}))
			defer c.Close()
			err := c.Refresh(t.Context())
			if inJS := call[uint64](t, js, "refreshed", map[string]any{"keeper": w.keeper, "directory": w.Relays[0].URL}); err != nil || c.Serial() != serial || inJS != serial {
				t.Fatalf("want edition %d; Go has %d (%v), and JavaScript %d", serial, c.Serial(), err, inJS)
			}
		}
		visit(1)
		for _, folder := range []string{"b", "c", "d"} {
			w.run(0, "", "directory", "init", "--dir", w.path(folder))
		}
		w.shareAmong([]string{".", "b", "c"}, ".", "b")
		w.shareAmong([]string{"b", "c", "d"}, "b", "c", "d")
		visit(3)
		visit(3)

		group := strings.TrimSpace(w.run(0, "", "directory", "key", "--dir", w.path("d")))
		short, whole := string(get(t, w.Relays[0].URL+"/v1/directory")), string(get(t, w.Relays[0].URL+"/v1/directory?shards=1"))
		for _, keeper := range []string{w.keeper, group} {
			var cases [][2]string
			for _, signed := range append([]string{short, whole, whole + "# more\n", strings.Replace(short, "serial = 3", "serial = 4", 1)}, withOtherShares(short)...) {
				cases = append(cases, [2]string{signed, keeper})
			}
			for i, inJS := range call[[]string](t, js, "directories", cases) {
				_, err := directory.Open([]byte(cases[i][0]), must.Get(directory.ParseKey(keeper)))
				if good := i < 2; (err == nil) != good || (inJS != "") != good {
					t.Errorf("case %d: Go says %v, and JavaScript %q", i, err, inJS)
				}
			}
		}
	})
}
