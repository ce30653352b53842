package custody

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
)

// registerMetrics counts parcels and bytes, which custodians see anyway, and never heads.
func (c *Custody) registerMetrics(registry prometheus.Registerer) {
	const prefix = "treepollen_custody_"
	counter := func(name, help string, count *atomic.Int64) {
		registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{Name: prefix + name, Help: help},
			func() float64 { return float64(count.Load()) }))
	}
	gauge := func(name, help string, value func() int64) {
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help},
			func() float64 { return float64(value()) }))
	}
	counter("sealed_total", "Parcels that got their copies.", &c.owner.sealed)
	counter("failed_total", "Parcels that did not get their copies.", &c.owner.failed)
	counter("recovered_total", "Own parcels taken back from disk or from custodians.", &c.owner.recovered)
	counter("inherited_total", "Parcels of lapsed relays opened here.", &c.heir.inherited)
	counter("lapses_total", "Leases that lapsed at this custodian.", &c.vault.lapses)
	gauge("own_bytes", "Size of the parcels that this relay answers for.", c.owner.size)
	gauge("held_bytes", "Size of the parcels held for other relays.", c.vault.size)
	gauge("custodians_down", "Custodians of this relay that do not answer.", c.owner.linksDown)
}

func (o *owner) size() int64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.bytes
}

func (o *owner) linksDown() (down int64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, l := range o.links {
		if l.isDown() {
			down++
		}
	}
	return down
}

func (v *vault) size() (bytes int64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, a := range v.accounts {
		bytes += a.bytes
	}
	return bytes
}
