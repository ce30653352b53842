package home

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/mirror"
	"keelstone.example/treepollen/internal/shared/placement"
	"keelstone.example/treepollen/internal/shared/replica"
)

// keep stores an auditor's records.
const keep peer.Method[push, shortfall] = "home.keep"

type push struct {
	Records pushed
	// Known has the digests, end to end, of records that the holder need only confirm.
	Known []byte `cbor:",omitempty"`
	// Shards are those of the heads whose receipts wait for the answer.
	Shards []byte `cbor:",omitempty"`
	// Repeats is set if the holder may have some already, and Unhurried if no receipt waits for its sync.
	Repeats, Unhurried bool `cbor:",omitempty"`
	// InBulk is set if the sender is going to put the proven heads in segments.
	InBulk bool `cbor:",omitempty"`
}

// shortfall gives the places of a push's records that found no room, and of its digests that the holder did not know.
type shortfall struct {
	Refused, Unknown []int `cbor:",omitempty"`
}

const (
	digestSize = len(replica.Digest{})
	// rememberedHeads, or up to twice as many, cost an auditor no read and no copy when they come again.
	// A relay remembers fewer: only heads without a proof are confirmed there.
	rememberedHeads, rememberedAtRelay = 1 << 19, 1 << 15
	// keepLimit ends the search for disks when the relay has given up on its receipt. A push that has begun goes on.
	keepLimit = 8 * time.Second
	// relayLimit is short, since a relay may stall on purpose.
	relayLimit  = 2 * time.Second
	maxTransfer = 512 << 10
	// A push that nothing waits for goes in smaller messages, whose buffers package peer uses again.
	maxUnhurried = 256<<10 - segmentBytes - 16<<10
)

// Judged is a head with its proof, if it has one.
type Judged struct {
	Head   head.Head
	Bridge *mirror.Bridge
}

// Outcome says whether a head may have its receipt.
type Outcome int

// The outcomes.
const (
	Unanswered Outcome = iota // Too few nodes were within reach.
	Deposited                 // Enough of them have synced the head.
	NoRoom                    // It has no proof, and its log has filled its room at honest relays.
)

// Kept is what came of keeping a head.
type Kept struct {
	// IsNew is set if this node had no copy.
	IsNew   bool
	Outcome Outcome
}

// errand is one record's way to its disks.
type errand struct {
	replica.Record
	*Kept
	stamped        replica.Record // for relays
	proven, gained bool
	// inBulk is set if relays get it in a segment.
	inBulk bool
	// A record that this node remembers gets a Value only for a holder that does not know its digest.
	remembered  bool
	digest      replica.Digest
	judged      Judged
	tried, took []string
	full        int
	began       time.Time
}

// Keep puts heads on all the disks that a receipt counts on: three auditors', or relays' for those out of reach,
// and not all in one zone. A head without a proof goes to 3+f relays first, and to no auditor if they refuse it,
// or it could take the room of one that they have promised to keep. A proven one follows to the relays at leisure, in a segment.
func (k *Holder) Keep(ctx context.Context, heads []Judged) []Kept {
	l, kept := k.layout(), make([]Kept, len(heads))
	if !l.isAuditor(k.env.Self) {
		return kept
	}
	errands := k.deposit(ctx, l, k.newErrands(l, heads, kept))
	k.keepAtAuditors(ctx, l, errands)
	k.countOwnCopies(ctx, l, errands)
	k.spread(ctx, l, slices.DeleteFunc(slices.Clone(errands), l.isSafe), directory.Relay, func(e *errand) int {
		return max(l.relaysFor(len(l.withRole(directory.Auditor, e.took))), 1)
	})
	var due []byte
	for _, e := range errands {
		if l.isSafe(e) {
			e.Outcome = Deposited
		} else if e.gained && e.proven && !e.inBulk && len(l.Auditors()) >= Copies {
			// Relays may have missed it, and its next offer gains nothing, so that would make no segment.
			due = append(due, e.Key[spotSize:]...)
		}
	}
	k.noteDue(due)
	k.post(slices.DeleteFunc(errands, func(e *errand) bool { return !e.gained }))
	return kept
}

func (k *Holder) newErrands(l *layout, heads []Judged, kept []Kept) []*errand {
	errands, began := make([]*errand, len(heads)), time.Now()
	// Relays that make up for auditors need each head by itself, to answer look-ups.
	hasHomes := len(Of(l.Directory, 0, Copies, k.peers.isPrompt)) == Copies
	for i, j := range heads {
		e := &errand{began: began, Kept: &kept[i], judged: j, proven: j.Bridge != nil, took: make([]string, 0, Copies)}
		e.Key, e.inBulk = recordKey(entry.HeadKey(j.Head)), e.proven && hasHomes
		errands[i], e.digest = e, replica.DigestFor(e.Key, appendState(nil, entry.SignersOf(j.Head.Bytes()), worthOf(j.Bridge)))
	}
	k.locked(func() {
		for _, e := range errands {
			e.remembered = k.replica.Remembers(e.digest)
		}
	})
	for _, e := range errands {
		if e.remembered {
			continue
		}
		e.Record = e.record()
		if !e.proven {
			own, held := k.disk.Get(e.Key)
			if e.IsNew = !held; held {
				e.Value = rules{}.Merge(e.Value, own)
			}
		}
	}
	return errands
}

func (e *errand) record() replica.Record {
	if e.Value != nil {
		return e.Record
	}
	return replica.Record{Key: e.Key, Value: newValue(e.judged)}
}

func (l *layout) isSafe(e *errand) bool {
	auditors := len(l.withRole(directory.Auditor, e.took))
	return len(e.took)-auditors >= l.relaysFor(auditors) && l.exposure(e.took, l.edition.Holders[e.Key[0]].Present) == nil
}

// deposit brings the heads without a proof to relays, and returns the errands that can go on.
func (k *Holder) deposit(ctx context.Context, l *layout, errands []*errand) []*errand {
	wanted := Copies + l.edition.Liars
	k.spread(ctx, l, slices.DeleteFunc(slices.Clone(errands), func(e *errand) bool { return e.proven }), directory.Relay, func(*errand) int { return wanted })
	return slices.DeleteFunc(errands, func(e *errand) bool {
		if !e.proven && len(e.took) < wanted && e.full > l.edition.Liars {
			e.Outcome = NoRoom
		}
		return !e.proven && len(e.took) < wanted
	})
}

func (k *Holder) keepAtAuditors(ctx context.Context, l *layout, errands []*errand) {
	var offers []replica.Offer
	var offered []*errand
	for _, e := range errands {
		if e.took = append(e.took, k.env.Self); !e.remembered {
			offers, offered = append(offers, replica.Offer{Record: e.Record}), append(offered, e)
		}
	}
	k.locked(func() { k.replica.Put(offers) })
	var due []byte
	for i, e := range offered {
		e.IsNew, e.gained = offers[i].IsNew, offers[i].Gained
		if e.gained && e.inBulk {
			due = append(due, e.Key[spotSize:]...)
		}
	}
	k.noteDue(due)
	var syncing sync.WaitGroup
	defer must.Wait(&syncing)
	syncing.Go(k.sync)
	k.spread(ctx, l, errands, directory.Auditor, func(e *errand) int {
		if bytes.IndexByte(l.own, e.Key[0]) >= 0 {
			return Copies
		}
		k.peers.standIn()
		return Copies + 1
	})
}

// countOwnCopies waits out this auditor's promises, unless the others' copies suffice.
func (k *Holder) countOwnCopies(ctx context.Context, l *layout, errands []*errand) {
	var shards []byte
	for _, e := range errands {
		if len(l.withRole(directory.Auditor, e.took)) <= Copies {
			shards = append(shards, e.Key[0])
		}
	}
	_ = k.promises.outlast(context.WithoutCancel(ctx), shards) // It fails only if its context ends.
}

// spread pushes each record to the first nodes of a role that take it, until it is at as many as it wants.
func (k *Holder) spread(ctx context.Context, l *layout, errands []*errand, role directory.Role, wants func(*errand) int) {
	if role == directory.Relay {
		k.stampErrands(slices.DeleteFunc(slices.Clone(errands), func(e *errand) bool { return e.remembered }))
	}
	for ctx.Err() == nil && len(errands) > 0 && time.Since(errands[0].began) < keepLimit {
		parts := map[string][]*errand{}
		var firstHolders [placement.Shards][]string
		for _, e := range errands {
			names := firstHolders[e.Key[0]]
			if len(e.tried) > 0 || names == nil {
				names = k.nextHolders(l, e, role, wants(e))
			}
			if len(e.tried) == 0 {
				firstHolders[e.Key[0]] = names
			}
			e.tried = append(e.tried, names...)
			for _, name := range names {
				parts[name] = append(parts[name], e)
			}
		}
		if len(parts) == 0 {
			break
		}
		var sending sync.WaitGroup
		var mu sync.Mutex
		for to, part := range parts {
			sending.Go(func() { k.deliver(ctx, l, to, part, &mu) })
		}
		sending.Wait()
	}
}

// stampErrands sorts them, since neighbours share their relays, which then check few signatures.
func (k *Holder) stampErrands(errands []*errand) {
	slices.SortFunc(errands, func(a, b *errand) int { return bytes.Compare(a.Key, b.Key) })
	errands = slices.DeleteFunc(slices.Clone(errands), func(e *errand) bool { return e.stamped.Key != nil })
	records := make([]replica.Record, len(errands))
	for i, e := range errands {
		records[i] = e.record()
	}
	for i, stamped := range k.stamp(records) {
		errands[i].stamped = stamped
	}
}

func (l *layout) recordFor(to string, e *errand) replica.Record {
	if l.isAuditor(to) {
		return e.record()
	}
	return e.stamped
}

func (k *Holder) nextHolders(l *layout, e *errand, role directory.Role, wanted int) []string {
	if e.full > l.edition.Liars {
		return nil
	}
	isUntried := func(name string) bool { return !slices.Contains(e.tried, name) }
	names := l.more(e.Key[0], role, e.took, wanted, func(name string) bool { return isUntried(name) && k.peers.isPrompt(name) })
	if len(names) == 0 && role == directory.Relay {
		return l.more(e.Key[0], role, e.took, wanted, isUntried)
	}
	return names
}

// deliver pushes to one node, and notes its answer in the errands, which need mu.
func (k *Holder) deliver(ctx context.Context, l *layout, to string, errands []*errand, mu *sync.Mutex) {
	limit := callLimit
	if !l.isAuditor(to) {
		limit = relayLimit
	}
	for byDigest := true; len(errands) > 0; byDigest = false {
		var p push
		var whole, known []*errand
		for _, e := range errands {
			p.Shards = append(p.Shards, e.Key[0])
			if byDigest && e.remembered {
				p.Known, known = append(p.Known, e.digest[:]...), append(known, e)
			} else {
				p.Records, p.Repeats, whole = append(p.Records, l.recordFor(to, e)), p.Repeats || !e.IsNew, append(whole, e)
				p.InBulk = p.InBulk || e.inBulk && e.gained && l.isAuditor(to)
			}
		}
		short, err := k.send(ctx, to, p, limit)
		if err != nil {
			return
		}
		refused, taken := pick(whole, short.Refused)
		errands, known = pick(known, short.Unknown)
		mu.Lock()
		if !l.isAuditor(to) {
			k.stampErrands(errands)
		}
		for _, e := range refused {
			e.full++
		}
		for _, e := range slices.Concat(taken, known) {
			e.took = append(e.took, to)
		}
		mu.Unlock()
	}
}

// pick parts the errands at some places from the rest.
func pick(errands []*errand, places []int) (picked, rest []*errand) {
	slices.Sort(places)
	for i, e := range errands {
		if _, found := slices.BinarySearch(places, i); found {
			picked = append(picked, e)
		} else {
			rest = append(rest, e)
		}
	}
	return picked, rest
}

// limitCall does not take a full link to an auditor for a failure, which would only add to its load. A relay may be slow on purpose.
func (k *Holder) limitCall(ctx context.Context, to string, limit time.Duration) (context.Context, context.CancelFunc) {
	if k.layout().isAuditor(to) {
		return peer.Patient(ctx, limit)
	}
	return context.WithTimeout(ctx, limit)
}

// send makes messages of a push, and stops at the first that fails.
func (k *Holder) send(ctx context.Context, to string, p push, limit time.Duration) (total shortfall, err error) {
	most := maxTransfer
	if p.Unhurried {
		most = maxUnhurried
	}
	for all, first := p.Records, 0; first < len(all) || len(p.Known) > 0; first, p.Known = first+len(p.Records), nil {
		end := first
		for size := 0; end < len(all) && size < most; end++ {
			size += len(all[end].Value)
		}
		p.Records = all[first:end]
		call, cancel := k.limitCall(ctx, to, limit)
		done := k.env.Peers.Ask(to)
		short, err := keep.Call(call, k.env.Net, to, p)
		if cancel(); err != nil {
			if ctx.Err() == nil {
				done(err)
				k.peers.fail(to, !k.layout().isAuditor(to))
			}
			return shortfall{}, err
		}
		for _, i := range short.Refused[:min(len(short.Refused), len(p.Records))] {
			total.Refused = append(total.Refused, first+i)
		}
		total.Unknown = append(total.Unknown, short.Unknown[:min(len(short.Unknown), len(p.Known)/digestSize)]...)
	}
	return total, nil
}

func (k *Holder) serveKeep(ctx context.Context, from string, p push) (short shortfall, err error) {
	l := k.layout()
	var lacking []replica.Record
	var places []int
	for i, r := range p.Records {
		if (!p.Repeats || !k.has(r)) && !k.isAheadOfItsHeads(r) {
			lacking, places = append(lacking, r), append(places, i)
		}
	}
	offers := k.take(ctx, from, lacking, func(offers []replica.Offer) {
		if i := slices.IndexFunc(offers, func(o replica.Offer) bool { return o.Err != nil }); i >= 0 {
			err = offers[i].Err
		}
		k.replica.Put(offers)
	}, func() {})
	if err != nil {
		if isForgery(err) {
			k.env.Bans.Forged(from)
		}
		return short, err
	}
	var due []byte
	for i, o := range offers {
		if o.Err != nil {
			short.Refused = append(short.Refused, places[i])
		} else if o.Gained && bytes.IndexByte(l.own, o.Key[0]) < 0 {
			k.peers.standIn()
		}
		if o.Gained && p.InBulk && parse(o.Value).isProven() {
			due = append(due, o.Key[spotSize:]...)
		}
	}
	k.noteDue(due)
	if short.Unknown = k.unknown(p.Known); !p.Unhurried {
		k.sync()
	}
	return short, k.promises.outlast(ctx, p.Shards)
}

func (k *Holder) unknown(digests []byte) (places []int) {
	k.locked(func() {
		for i := range len(digests) / digestSize {
			if !k.replica.Remembers(replica.Digest(digests[i*digestSize:])) {
				places = append(places, i)
			}
		}
	})
	return places
}

func (k *Holder) remembered() int {
	if k.layout().isAuditor(k.env.Self) {
		return rememberedHeads
	}
	return rememberedAtRelay
}

// has reports whether a record, which need not be verified, claims just what is here.
func (k *Holder) has(r replica.Record) (has bool) {
	digest := replica.DigestFor(r.Key, rules{}.State(nil, r.Value))
	k.locked(func() { has = k.replica.Has(r.Key, digest) })
	return has
}
