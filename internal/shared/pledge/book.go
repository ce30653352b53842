package pledge

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

const (
	callLimit              = 2 * time.Second
	dialsAtOnce, dialPause = 12, 200 * time.Millisecond
	// maxLives bounds Earlier. A pledge of a life that has dropped out is merely
	// taken in again.
	maxLives = 256
	// recallPause keeps a holder that refuses every pledge from slowing the auditor.
	recallPause = time.Minute
)

// ErrTooFewHolders means that the auditor must not cosign for now.
var ErrTooFewHolders = errors.New("too few of the auditor's peers answer")

var errOldKey = errors.New("the auditor has yet to switch to its new key")

// Book is an auditor's side. It is not safe for concurrent use.
type Book struct {
	env    host.Env
	public ed25519.PublicKey
	// keyIsNew says that no pledge of that key can exist.
	keyIsNew bool
	// old recalls for the key that this one has replaced, until the first recall ends. It is nil if there is none.
	old *Book
	// closed ends the calls that have outlived their readers.
	closed chan struct{}
	// last has the marks of this life's last pledge.
	last Pledge
	// draft is that pledge in full.
	draft draft
	// catchingUp has the holders that are being sent what they have missed.
	catchingUp sync.Map

	// search is the recall that is under way, or nil.
	search   *search
	recalled time.Time
	// serial is that of the last directory under which this life has searched in full, or pledged.
	serial uint64
	// established is set once a quorum has taken a pledge of this life since that search.
	established bool
	// former has the holders of the last pledges. Another process may still be pledging to them.
	former [][]string
	// keyUsed is set once this life has removed the mark of a new key.
	keyUsed bool
	// hasPledged is set once a quorum has taken a pledge of this life.
	hasPledged atomic.Bool
	// awaited names the silent holders without which the recall cannot end.
	awaited atomic.Pointer[string]
}

// NewBook makes the Book of a new life of env's auditor.
func NewBook(env host.Env) *Book {
	var life [8]byte
	_, _ = rand.Read(life[:]) // It never fails.
	b := &Book{
		env: env, closed: make(chan struct{}), public: ed25519.PublicKey(env.Key[ed25519.SeedSize:]),
		last: Pledge{Mark: Mark{Life: binary.BigEndian.Uint64(life[:])}}, search: &search{}, keyIsNew: env.KeyIsNew,
	}
	if old := oldKeyOf(env); old != nil {
		b.old = &Book{env: env, closed: b.closed, public: old, search: &search{}}
	}
	getLast.Handle(env.Mux, func(_ context.Context, from string, _ struct{}) (Pledge, error) {
		if p := b.draft.since(0).Pledge; slices.Contains(p.Holders, from) {
			return p, nil
		}
		return Pledge{}, nil
	})
	return b
}

// Close ends the calls that are still under way.
func (b *Book) Close() { close(b.closed) }

func holdersOf(d *directory.Directory, auditor string) []string { return d.PledgeHolders(auditor) }

// possibleHolders may have a pledge that was made under d, by any release.
func possibleHolders(d *directory.Directory, auditor string) []string {
	return slices.Compact(slices.Sorted(slices.Values(append(holdersOf(d, auditor), d.NearestHolders(auditor)...))))
}

func quorumOf(holders []string) int { return directory.PledgeQuorum(len(holders)) }

type answer[Reply any] struct {
	from  string
	reply Reply
	err   error
}

// callAll gives one answer for each holder. The calls outlive an early reader,
// so that slow holders get the pledge too.
func callAll[Request, Reply any](ctx context.Context, net peer.Network, closed <-chan struct{}, holders []string, method peer.Method[Request, Reply], request Request) <-chan answer[Reply] {
	return callEach(ctx, closed, holders, func(ctx context.Context, holder string) (Reply, error) { return method.Call(ctx, net, holder, request) })
}

func callEach[Reply any](ctx context.Context, closed <-chan struct{}, holders []string, call func(ctx context.Context, holder string) (Reply, error)) <-chan answer[Reply] {
	answers := make(chan answer[Reply], len(holders))
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), callLimit)
	var calling sync.WaitGroup
	for _, holder := range holders {
		calling.Go(func() {
			reply, err := call(ctx, holder)
			answers <- answer[Reply]{holder, reply, err}
		})
	}
	go func() {
		defer cancel()
		calling.Wait()
	}()
	go func() {
		select {
		case <-closed:
			cancel()
		case <-ctx.Done():
		}
	}()
	return answers
}

// callInTurn is callAll for a whole network. New auditors come many at a time, and all their handshakes at once
// would miss the limit and be made again. So they dial a few at a time, and pass a silent node after dialPause.
func callInTurn[Request, Reply any](ctx context.Context, b *Book, nodes []string, method peer.Method[Request, Reply], request Request) <-chan answer[Reply] {
	if !b.env.KeyIsNew {
		return callAll(ctx, b.env.Net, b.closed, nodes, method, request)
	}
	answers, free := make(chan answer[Reply], len(nodes)), make(chan struct{}, len(nodes))
	go func() {
		for i := range nodes {
			if i >= dialsAtOnce {
				select {
				case <-free:
				case <-time.After(dialPause):
				case <-b.closed:
				}
			}
			node := nodes[(i+int(b.public[0])*len(nodes)/256)%len(nodes)] // Auditors begin at different nodes.
			go func() {
				answers <- <-callAll(ctx, b.env.Net, b.closed, []string{node}, method, request)
				free <- struct{}{}
			}()
		}
	}()
	return answers
}

// replies yields the answers that are no errors, until all have come or ctx ends.
func replies[Reply any](ctx context.Context, answers <-chan answer[Reply]) iter.Seq2[string, Reply] {
	return func(yield func(string, Reply) bool) {
		for range cap(answers) {
			select {
			case a := <-answers:
				if a.err == nil && !yield(a.from, a.reply) {
					return
				}
			case <-ctx.Done():
				return
			}
		}
	}
}

// holders returns today's holders, and what is left of each former set.
func (b *Book) holders(d *directory.Directory) (sets [][]string, all []string) {
	sets = [][]string{holdersOf(d, b.env.Self)}
	for _, former := range b.former {
		sets = append(sets, listedOf(d, former))
	}
	return sets, slices.Compact(slices.Sorted(slices.Values(slices.Concat(sets...))))
}

func listedOf(d *directory.Directory, names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		_, listed := d.Node(name)
		return !listed
	})
}

func hasQuorum(holders []string, counts func(name string) bool) bool {
	missing := quorumOf(holders)
	for _, name := range holders {
		if counts(name) {
			missing--
		}
	}
	return missing <= 0
}

// Make replaces this life's claims on some logs, and returns nil once a quorum has synced the new pledge.
// Recall must have succeeded just before, and the life's claims must cover all that it ever gave.
func (b *Book) Make(ctx context.Context, claims []Claim) error {
	d := b.env.Directory.Get()
	if self, listed := d.Node(b.env.Self); listed && !self.Key.Equal(b.public) { // Holders would file it under the other key.
		return errOldKey
	}
	// Under an edition that this life never saw, another may have pledged to any node.
	if d.Serial() != b.serial && (!b.established || d.Serial() != b.serial+1) {
		b.search, b.established = &search{}, false
		return errOldDirectory
	}
	sets, all := b.holders(d)
	b.last.Mark.Number++
	p := Pledge{Mark: b.last.Mark, Earlier: slices.Clone(b.last.Earlier), Serial: d.Serial(), DirectoryKey: d.Keeper(), Holders: sets[0], Claims: claims}
	a, err := b.draft.sign(b.env.Key, p)
	if err != nil {
		return err
	}
	answers := callEach(ctx, b.closed, all, func(ctx context.Context, holder string) (uint64, error) { return b.deliver(ctx, holder, a) })
	if a.appliesTo(loadMark(b.env.Store, b.public)) {
		b.env.Store.WriteSync(amending(b.public, a.Pledge))
	} else {
		b.env.Store.WriteSync(storing(b.public, b.draft.since(0).Pledge))
	}
	if err := awaitQuorums(ctx, b, sets, answers, func(lost uint64) bool { return lost == 0 }); err != nil {
		return err
	}
	if b.keyIsNew && !b.keyUsed {
		if err := b.env.NoteKeyUsed(); err != nil {
			b.env.Log.Warn("not cosigning, since the mark of a new key cannot be removed", "err", err)
			return errors.New("the auditor cannot write to its data folder")
		}
		b.keyUsed = true
	}
	b.hasPledged.Store(true)
	b.serial, b.established, b.former = d.Serial(), true, [][]string{p.Holders}
	return nil
}

// Confirm returns nil if no other process has pledged since the last Make, which must have
// succeeded under today's directory. It costs no write.
func (b *Book) Confirm(ctx context.Context) error {
	sets, all := b.holders(b.env.Directory.Get())
	return awaitQuorums(ctx, b, sets, callAll(ctx, b.env.Net, b.closed, all, GetMark, struct{}{}), b.last.covers)
}

// awaitQuorums waits until a quorum of each set agrees. A holder that does not may know of another life.
func awaitQuorums[Reply any](ctx context.Context, b *Book, sets [][]string, answers <-chan answer[Reply], agrees func(Reply) bool) error {
	agreed, refused := map[string]bool{}, false
	short := func() bool {
		return slices.ContainsFunc(sets, func(set []string) bool {
			return !hasQuorum(set, func(name string) bool { return agreed[name] })
		})
	}
	for left := cap(answers); left > 0 && short() && ctx.Err() == nil; left-- {
		select {
		case a := <-answers:
			agreed[a.from] = a.err == nil && agrees(a.reply)
			refused = refused || a.err == nil && !agreed[a.from]
		case <-ctx.Done():
		}
	}
	if refused && (short() || time.Since(b.recalled) > recallPause) {
		b.search = &search{}
	}
	if short() {
		return ErrTooFewHolders
	}
	return nil
}
