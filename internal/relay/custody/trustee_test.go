package custody

import (
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/host/hosttest"
)

func TestNoneOfThreeRelaysOpensAnothersParcel(t *testing.T) {
	simulate(t, 3, func(w *world) {
		w.acknowledged(first, 1)
		for _, p := range parcelsOn(w.Disk(first), first) {
			for _, name := range append(w.ring(first), "auditor-0") {
				if _, err := p.openWithShares(w.sharesWithin(name, p)); err == nil {
					t.Errorf("%s opens it alone", name)
				}
			}
		}
	})
}

func TestTheLastOfThreeRelaysInheritsOnceAnyAuditorIsUp(t *testing.T) {
	for survivor := range 2 {
		simulate(t, 3, func(w *world) {
			w.crash("auditor-0")
			heads, ring := w.acknowledged(first, 3), w.ring(first)
			w.wipe(first, ring[1-survivor], "auditor-0")
			time.Sleep(10 * lease)
			w.checkPendingAt(heads)
			w.startAuditor()
			time.Sleep(2 * lease)
			w.checkPendingAt(heads, ring[survivor])
		})
	}
}

func TestATrusteeGivesNoShareOfAnOwnerThatLives(t *testing.T) {
	simulate(t, 3, func(w *world) {
		w.acknowledged(first, 1)
		curious := w.ring(first)[0]
		p := parcelsOn(w.Disk(curious), first)[0]
		for second := range 10 * int(lease/time.Second) {
			switch second {
			case 100:
				w.crash(first)
			case 105:
				w.start(first)
			}
			for _, name := range []string{first, "nobody"} {
				request := AppealRequest{name, ownerKeyOf(hosttest.Key(first)), []string{curious}, []Header{{p.name, p.raw[:p.boxAt()]}}}
				if _, err := Appeal.Call(w.t.Context(), w.Endpoint(curious), "auditor-0", request); err != nil {
					t.Fatal(err)
				}
			}
			time.Sleep(time.Second)
		}
		if sent := w.bequests.Load(); sent > 0 {
			t.Errorf("shares were given %d times", sent)
		}
	})
}

func FuzzHeader(f *testing.F) {
	with := pairing("secret")
	p, _ := sealParcel(hosttest.Key(first), 2, 3, make([]byte, minContents), with, with, with)
	f.Add(p.raw[:p.boxAt()])
	f.Fuzz(func(_ *testing.T, raw []byte) {
		if p, err := parseHeader(raw); err == nil {
			p.escrowed(with)
		}
	})
}
