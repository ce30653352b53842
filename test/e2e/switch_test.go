package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/client"
	"keelstone.example/treepollen/internal/command/localnet"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
)

// An attempt is one client's only hand-in: a head that is new to the network, and the log's current one.
type attempt struct {
	head     simlog.Head
	isFork   bool
	answered time.Time
	durable  bool
}

// Each operator restarts its own node, as the changelog says. Run it alone, with -v, for how long clients go unserved.
func TestASwitchAtAnAgreedTimeLosesNothing(t *testing.T) {
	withReleases(t)
	for name, spread := range map[string]time.Duration{"at once": 0, "over ten seconds": 10 * time.Second} {
		t.Run(name, func(t *testing.T) { switchUnderLoad(newUpgrade(t, pagedRelease, 12, 3), spread) })
	}
}

func switchUnderLoad(u *upgrade, spread time.Duration) {
	const loadTime = 8 * time.Second
	u.restart(u.Nodes()...)
	u.awaitMirrors()
	released := u.Nodes()
	u.use(must.Get(os.Executable()))
	ctx, stop := context.WithCancel(u.t.Context())
	defer stop()
	attempts := make(chan []attempt, 1)
	go func() { attempts <- u.visitUntil(ctx, 5*time.Millisecond) }()

	agreed := time.Now().Add(loadTime)
	var switching sync.WaitGroup
	for i, turn := range rand.Perm(len(released)) {
		switching.Go(func() {
			time.Sleep(time.Until(agreed.Add(spread * time.Duration(turn) / time.Duration(len(released)-1))))
			u.stop(released[i])
			must.Do(u.Nodes()[i].Start())
		})
	}
	switching.Wait()
	started := time.Since(agreed)
	for _, node := range u.Nodes() {
		u.await(node.Name+" is ready", func() bool {
			var status api.Status
			return node.Get(ctx, "/v1/status", &status) == nil && status.Ready
		})
	}
	u.t.Logf("all nodes run the new program after %.1f s, and are ready after %.1f s", started.Seconds(), time.Since(agreed).Seconds())
	time.Sleep(loadTime)
	stop()
	made := <-attempts
	u.t.Log(outageOf(made, agreed))
	if !slices.ContainsFunc(made, func(a attempt) bool { return a.durable && a.isFork && a.answered.Before(agreed) }) || !made[len(made)-1].durable {
		u.t.Error("heads are not acknowledged on both sides of the switch")
	}

	u.traffic(u.Relays...)
	for i, a := range made {
		if a.durable && a.isFork {
			u.awaitProof(a.head)
		} else if a.durable {
			u.await(fmt.Sprintf("a head that was acknowledged at %v is judged", a.answered.Sub(agreed)), func() bool {
				return u.verdict(u.Auditors[i%len(u.Auditors)], a.head) == api.Consistent
			})
		}
	}
}

// visitUntil gives the attempts in the order of their answers.
func (u *upgrade) visitUntil(ctx context.Context, gap time.Duration) (made []attempt) {
	const forkEvery = 400
	var mu sync.Mutex
	var visiting sync.WaitGroup
	visit := func(number int64, relay *localnet.Node) {
		size := u.log.Size()/2 + 3*number
		a := attempt{head: u.log.Sign(size), isFork: number%forkEvery == forkEvery-1}
		if a.isFork {
			a.head = u.log.Fork(fmt.Sprint(size), size-1).Sign(size)
		}
		results, _ := u.As(u.newClient(), relay).Submit(u.t.Context(), [][]byte{a.head.Note, u.log.Head().Note})
		mu.Lock()
		defer mu.Unlock()
		a.durable, a.answered = results[0].Status == client.Durable, time.Now()
		made = append(made, a)
	}
	for number, began := int64(0), time.Now(); clock.Sleep(ctx, time.Until(began.Add(gap*time.Duration(number)))) && ctx.Err() == nil; number++ {
		visiting.Go(func() { visit(number, u.Relays[rand.IntN(len(u.Relays))]) })
	}
	visiting.Wait()
	return made
}

func outageOf(made []attempt, agreed time.Time) string {
	var failed int
	var silence time.Duration
	lastDurable, lastFailed := made[0].answered, agreed
	for _, a := range made {
		if a.durable {
			silence, lastDurable = max(silence, a.answered.Sub(lastDurable)), a.answered
		} else {
			failed, lastFailed = failed+1, a.answered
		}
	}
	return fmt.Sprintf("of %d hand-ins, %d were not acknowledged, the last %.1f s after the agreed time; no relay acknowledged for %.1f s",
		len(made), failed, lastFailed.Sub(agreed).Seconds(), silence.Seconds())
}
