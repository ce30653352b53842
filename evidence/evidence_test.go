package evidence_test

import (
	"bytes"
	"encoding/json"
	"math/bits"
	"reflect"
	"strings"
	"testing"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
)

const largest = 18

var (
	signer  = headtest.NewSigner("log.example")
	other   = headtest.NewSigner("other.example")
	logs    = headtest.Logs(signer, other)
	history = headtest.NewHistory(largest)
)

func headsOf(h headtest.History) []head.Head {
	heads := make([]head.Head, len(h)+1)
	for size := range heads {
		heads[size] = signer.Head(h.Tree(int64(size)))
	}
	return heads
}

// eachTriple visits every pair of sizes, with every size that both have reached.
func eachTriple(visit func(a, b, m int64)) {
	for a := range int64(largest + 1) {
		for b := range int64(largest + 1) {
			for m := range min(a, b) + 1 {
				visit(a, b, m)
			}
		}
	}
}

func TestEvidenceExistsExactlyWhereHistoriesDiffer(t *testing.T) {
	public := headsOf(history)
	for shared := range int64(largest + 1) {
		fork := history.Fork(shared, largest, "fork")
		hidden := headsOf(fork)
		eachTriple(func(a, b, m int64) {
			_, err := evidence.New([2]head.Head{hidden[a], public[b]}, m,
				[2]head.Hash{hidden[m].Root(), public[m].Root()}, [2]head.Proof{fork.Proof(m, a), history.Proof(m, b)})
			if (err == nil) != (m > shared) {
				t.Fatalf("sizes %d and %d at %d, sharing %d: %v", a, b, m, shared, err)
			}
		})
	}
}

// The accuser mixes the log's genuine roots and proofs with those of other sizes
// and of a history that the log never signed.
func TestNoHonestPairBecomesEvidence(t *testing.T) {
	heads, invented := headsOf(history), history.Fork(1, largest, "invented")
	eachTriple(func(a, b, m int64) {
		roots := []head.Hash{{}, invented.Tree(m).Hash, heads[b].Root(), heads[max(m-1, 0)].Root(), heads[m].Root()}
		proofs := []head.Proof{nil, invented.Proof(m, b), history.Proof(m, b), history.Proof(max(m-1, 0), b), history.Proof(m, largest)}
		honest := history.Proof(m, a)
		for _, proof := range proofs {
			for _, root := range append(roots, proof...) {
				_, err := evidence.New([2]head.Head{heads[a], heads[b]}, m, [2]head.Hash{heads[m].Root(), root}, [2]head.Proof{honest, proof})
				verdict, _ := evidence.Judge(heads[a], heads[b], evidence.Link{Proof: proof, Root: root})
				if err == nil || verdict == evidence.Fork {
					t.Fatalf("sizes %d and %d were framed at %d", a, b, m)
				}
			}
		}
	})
}

func TestJudge(t *testing.T) {
	public, hidden := headsOf(history), headsOf(history.Fork(0, largest, "fork"))
	for n := int64(1); n <= largest; n++ {
		for m := int64(1); m <= n; m++ {
			proof, proofAlone := history.Proof(m, n), evidence.Fork
			if m < n && bits.OnesCount64(uint64(m)) == 1 {
				proofAlone = evidence.Unproven
			}
			for i, c := range []struct {
				smaller head.Head
				link    evidence.Link
				want    evidence.Verdict
			}{
				{public[m], evidence.Link{Proof: proof}, evidence.Consistent},
				{public[0], evidence.Link{}, evidence.Consistent},
				{hidden[m], evidence.Link{Proof: proof}, proofAlone},
				{hidden[m], evidence.Link{Proof: proof, Root: public[m].Root()}, evidence.Fork},
				{other.Head(hidden[m].Tree()), evidence.Link{Proof: proof}, evidence.DifferentLogs},
			} {
				if got, _ := evidence.Judge(public[n], c.smaller, c.link); got != c.want {
					t.Fatalf("case %d, sizes %d and %d: %s, want %s", i, m, n, got, c.want)
				}
			}
		}
	}
}

func TestRealPairs(t *testing.T) {
	logs := headtest.RealLogs(t)
	for _, pair := range headtest.RealList[headtest.RealPair](t, "pairs.json") {
		a, b := headtest.OpenReal(t, logs, pair.Old), headtest.OpenReal(t, logs, pair.New)
		verdict, e := evidence.Judge(a, b, evidence.Link{Proof: pair.Proof, Root: pair.ImpliedOldRoot})
		if string(verdict) != pair.Verdict {
			t.Errorf("%s and %s: %s, want %s", pair.Old, pair.New, verdict, pair.Verdict)
		}
		data, _ := json.Marshal(e)
		if _, err := evidence.Parse(logs, data); (err == nil) != (verdict == evidence.Fork) {
			t.Errorf("%s and %s: the evidence gives %v", pair.Old, pair.New, err)
		}
	}
}

func sampleJSON(t testing.TB) []byte {
	hidden := signer.Head(history.Fork(2, 5, "fork").Tree(5))
	_, e := evidence.Judge(hidden, signer.Head(history.Tree(9)), evidence.Link{Proof: history.Proof(5, 9)})
	data, err := json.Marshal(e)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestJSON(t *testing.T) {
	data := sampleJSON(t)
	e, err := evidence.Parse(logs, append([]byte("\ufeff\r\n"), data...))
	if err != nil || e.Size() != 5 || e.Roots()[1] != history.Tree(5).Hash || !reflect.DeepEqual(e.Proofs()[1], history.Proof(5, 9)) {
		t.Fatalf("got %v, %v", e, err)
	}
	if again, _ := json.Marshal(e); !bytes.Equal(again, data) || !bytes.Contains(data, []byte(`"proofs":[[],["`)) {
		t.Errorf("got %s, then %s", data, again)
	}
	relabelled, _ := json.Marshal(string(other.Sign(history.Tree(9))))
	genuine, _ := json.Marshal(string(e.Heads()[1].Bytes()))
	for _, c := range []struct{ old, new, want string }{
		{`"size":5`, `"size":4`, "not shown to be part"},
		{`"size":5`, `"size":6`, "must be from 1 to 5"},
		{`"size":5`, `"size":0`, "must be from 1 to 5"},
		{`"size":5`, `"size":"5"`, "size: unexpected JSON"},
		{`"size":5`, `"version":2`, "version 2"},
		{`"origin":"log`, `"origin":"bog`, "origin is"},
		{`\n9\n`, `\n8\n`, "heads[1]: bad-signature"},
		{string(genuine), string(relabelled), "different logs"},
		{`"proofs":[[],`, `"proofs":[`, "two each"},
		{`"proofs":[[]`, `"proofs":[["AAAA"]`, "proofs[0]: hash 0 has 3 bytes"},
		{`]]}`, `]]}{}`, "not the JSON"},
		{`]]}`, `]]}` + strings.Repeat(" ", 16*head.MaxLongSize), "at most"},
	} {
		_, err := evidence.Parse(logs, bytes.Replace(data, []byte(c.old), []byte(c.new), 1))
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%.40s: got %v, want %s", c.new, err, c.want)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(sampleJSON(f))
	f.Fuzz(func(t *testing.T, data []byte) {
		e, err := evidence.Parse(logs, data)
		if err == nil && e.Heads()[0].Size()+e.Heads()[1].Size() != 5+9 {
			t.Fatalf("accepted evidence without the one conflicting pair: %s", data)
		}
	})
}
