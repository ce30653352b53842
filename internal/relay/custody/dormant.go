package custody

import (
	"slices"
	"time"

	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/shared/directory"
)

// Nobody can tell whether a dormant head is safe, or was ever acknowledged. So none is freed to make room: they
// count against the room for new heads. Those that liars alone may have brought are refused, and stay where they are.

const (
	// Every head outlives the removal of its key by steadyEpochs, however short the window is.
	steadyEpochs = 30
	// Dormant heads are taken on the word of a few relays until they fill one part in dormantShare of the disk share.
	dormantShare = 16
)

// dormancy is how long dormant heads are kept under one edition.
func dormancy(env host.Env) time.Duration {
	return max(env.Directory.Get().Timing().Window, steadyEpochs*paceOf(env).epoch)
}

func (c cargo) dormantSize() (size int) {
	for _, raw := range c.dormant {
		size += len(raw)
	}
	return size
}

// keepsDormant is false once d has stood for its window. It needs o.mu.
func (o *owner) keepsDormant(d *directory.Directory) bool {
	if d.Serial() != o.serial {
		o.serial, o.serialSince = d.Serial(), time.Now()
	}
	return time.Since(o.serialSince) < dormancy(o.env)
}

// DormantProblem tells the operator if dormant heads take over half of the room for new ones.
func (c *Custody) DormantProblem() string {
	c.owner.mu.Lock()
	defer c.owner.mu.Unlock()
	if c.owner.dormant <= int64(c.Room()/2) {
		return ""
	}
	return "heads of unlisted logs or keys take much of custody's room, so hand-ins may be refused: " +
		"list those again until the heads have left, or raise disk_budget here and at this relay's custodians"
}

// hasRoomForDormant needs o.mu.
func (o *owner) hasRoomForDormant(size int) bool {
	return o.dormant+int64(size) <= diskShare(o.env)/dormantShare
}

func (o *owner) canAdoptDormant(size int) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.hasRoomForDormant(size)
}

// takesBack judges a parcel that opens under this relay's key, by its bytes of dormant heads. A custodian
// may have kept it after it was freed, and a former heir may have sealed it. It needs o.mu.
func (o *owner) takesBack(name Name, dormant int) bool {
	return dormant == 0 || o.shelf.has(label{name: name}) || o.isAttested(name) || o.hasRoomForDormant(dormant) || !o.keepsDormant(o.env.Directory.Get())
}

// isAttested reports whether more custodians have a parcel than may lie. It needs o.mu.
func (o *owner) isAttested(name Name) bool {
	having := 0
	for _, node := range o.nearby(o.sizes().Custodians) {
		if l := o.links[node.Name]; l != nil && slices.Contains(l.holds, name) {
			having++
		}
	}
	return having > o.sizes().LyingCustodians()
}
