package run

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/rig/plan"
	"keelstone.example/treepollen/internal/rig/scenario"
)

const (
	// floodSteps is how many hand-ins a second an address spreads its heads over, if they fit.
	floodSteps = 4
	floodBatch = 100 // so many of the largest heads stay below 1 MiB
)

func (m *machine) startFloods(c *crew) {
	for _, f := range m.Plan.Floods {
		for i := range f.Addresses {
			if m.isMine(i) {
				c.start(func(ctx context.Context) { m.flood(ctx, f, i) })
			}
		}
	}
}

// flooder is the i-th address of every flood.
func (m *machine) flooder(i int) netip.Addr {
	return m.clients.Someone(m.Plan.Rand(fmt.Sprint("flooder ", i)))
}

// flood plays one address. It keeps its pace, and takes no notice of the answers.
func (m *machine) flood(ctx context.Context, f plan.Flood, address int) {
	random, rate := m.Plan.Rand(fmt.Sprint("flood ", f.Of.Name, f.At, address)), f.Rate/float64(f.Addresses)
	batch, senders := min(max(1, int(rate/floodSteps)), floodBatch), newCrew(ctx)
	var mu sync.Mutex
	byStatus := map[int]int{}
	count := func(status, heads int) {
		mu.Lock()
		defer mu.Unlock()
		byStatus[status] += heads
	}
	defer func() {
		senders.all.Wait()
		m.Log.Info("flooded", "kind", f.Kind, "address", address, "heads_by_status", byStatus)
	}()
	for sent := 0; float64(sent) < rate*f.For.Seconds(); sent += batch {
		if !m.until(ctx, f.At.Duration+time.Duration(float64(sent)/rate*float64(time.Second))) {
			return
		}
		heads, target := make([][]byte, batch), f.Targets[(address+sent/batch)%len(f.Targets)]
		for i := range heads {
			heads[i] = m.floodHead(f, random)
		}
		senders.start(func(ctx context.Context) {
			if f.Kind != scenario.Witness {
				count(m.clients.Pester(target, m.flooder(address), heads), len(heads))
				return
			}
			for _, head := range heads {
				count(offerToWitness(ctx, target.URL, head), 1)
			}
		})
	}
}

func (m *machine) floodHead(f plan.Flood, random *rand.Rand) []byte {
	const farAhead = 1 << 30
	sim, now := m.logs[f.Of], time.Now()
	var padding []string
	if f.Padding > 0 {
		padding = append(padding, fmt.Sprint("Tag: ", random.Uint64(), strings.Repeat("x", f.Padding)))
	}
	size := sim.SizeAt(now)
	switch f.Kind {
	case scenario.Replay:
		return sim.HeadAt(now.Add(-time.Duration(random.Int64N(int64(scenario.Oldest))))).Note
	case scenario.Ahead, scenario.Witness:
		size += farAhead + random.Int64N(farAhead)
	}
	return sim.SignAt(size, now, padding...).Note
}

// offerToWitness sends a head with no proof, from the size that the witness asks for.
func offerToWitness(ctx context.Context, url string, head []byte) (status int) {
	from := "0"
	for range 2 {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, url+"/add-checkpoint", bytes.NewReader(fmt.Appendf(nil, "old %s\n\n%s", from, head)))
		if err != nil {
			break
		}
		response, err := driverClient.Do(request)
		if err != nil {
			break
		}
		body, err := io.ReadAll(io.LimitReader(response.Body, 64))
		_ = response.Body.Close()
		if status = response.StatusCode; err != nil || status != http.StatusConflict {
			break
		}
		from = strings.TrimSpace(string(body))
	}
	return status
}
