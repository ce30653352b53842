package heartbeat

import (
	"context"
	"math/rand/v2"
	"testing"

	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/peer"
)

// Whatever is vouched, withdrawn, restarted or lost on the way, the asker never has a key that was not on the list when it was answered.
func TestAnAskerNeverCountsAKeyThatIsGoneAndGetsAllOthers(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		list, known, of, cursor := newInventory(), holders{byKey: map[Key]uint64{}}, holding{}, Cursor{}
		anyKey := func() Key { return Key{byte(random.IntN(256)), byte(random.IntN(64)), 1} }
		ask := func() (more bool) {
			a := list.answer(cursor, keysPerAnswer)
			if !known.take(&of, a) {
				t.Fatalf("seed %d: an honest answer is refused", seed)
			}
			for key, set := range known.byKey {
				if set&of.bit != 0 && !list.has(key) {
					t.Fatalf("seed %d: the asker counts %x", seed, key)
				}
			}
			cursor = a.Next
			return a.More
		}
		for range 60 {
			switch count := 1 << random.IntN(16); random.IntN(10) {
			case 0:
				list = newInventory()
			case 1:
				list.answer(cursor, keysPerAnswer)
			case 2, 3, 4:
				for range count {
					list.add(anyKey())
				}
			case 5, 6:
				for range count {
					list.remove(anyKey())
				}
			default:
				ask()
			}
		}
		for more := true; more; {
			more = ask()
		}
		if of.keys != list.size() {
			t.Errorf("seed %d: the asker has %d of %d keys", seed, of.keys, list.size())
		}
	}
}

func FuzzQuestion(f *testing.F) {
	f.Add(peer.Encode(Question{Known: Cursor{Run: 1, From: 9, To: 2, Withdrawn: 1 << 63}, Load: 200}))
	f.Add(peer.Encode(Question{Known: Cursor{Run: 1, From: 1<<64 - 1, To: 1<<64 - 1, Withdrawn: 1}}))
	f.Fuzz(func(t *testing.T, request []byte) {
		env := host.Env{Mux: new(peer.Mux)}
		h := New(env, func() bool { return false })
		h.own.run = 1
		h.Vouch(Key{1})
		h.Vouch(Key{2})
		h.Withdraw(Key{1})
		reply, err := env.Mux.ServePeer(context.Background(), door, string(Beat), request)
		if a, _ := peer.Parse[Answer](reply); err == nil && len(a.Vouched) > 0 && a.Vouched[0] != (Key{2}) {
			t.Errorf("it vouches for %x", a.Vouched)
		}
	})
}
