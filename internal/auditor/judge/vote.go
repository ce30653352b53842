package judge

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/pledge"
)

// A majority of the auditors chooses the first head of a log that nobody polls, by single-decree
// Paxos. One plain vote each would not do: three first heads could split it for good.

const askVote peer.Method[motion, vote] = "judge.vote"

const (
	// A motion that is outbid is made again so often, after a pause of up to outbidPause.
	motionTries = 4
	outbidPause = 200 * time.Millisecond
)

var errNoMajority = errors.New("a majority of the auditors, and of any that are leaving, must agree on its first head, or the directory must pin one")

// motion asks for a promise to heed no lower ballot, and to accept First if that is set. The zero ballot changes nothing.
type motion struct {
	Log head.LogID
	// Serial is that of the directory whose auditors vote.
	Serial uint64
	Ballot pledge.Ballot
	First  *pledge.Claim
}

// vote is an auditor's stand after a motion.
type vote struct {
	pledge.Vote
	// HasBranch is set by an auditor that votes no more.
	HasBranch bool `cbor:",omitempty"`
}

func voteKey(log head.LogID) []byte { return kv.Key(kv.SpaceJudge, []byte("vote"), log[:]) }

func (j *Judge) serveVote(ctx context.Context, from string, asked motion) (vote, error) {
	d, m := j.env.Directory.Get(), j.Mirrors.Of(asked.Log)
	switch {
	case m == nil:
		return vote{}, errors.New("votes are only on listed logs")
	case m.Anchor().N > 0:
		return vote{HasBranch: true}, nil
	case asked.Serial != d.Serial() || !m.KnowsPledge():
		return vote{}, errors.New("this auditor cannot vote yet")
	}
	known := j.storedVote(asked.Log)
	for asked.Ballot.Round > 0 && asked.Ballot.Compare(known.Promised) >= 0 {
		v := known
		if v.Promised = asked.Ballot; asked.First != nil {
			v.Accepted, v.First = asked.Ballot, asked.First
		}
		var err error
		if known, err = pledge.Cast(ctx, j.env, asked.Log, v); err != nil {
			return vote{}, err
		}
		// This disk may have forgotten a vote, or another motion may have come between.
		if known = j.noteVote(asked.Log, known); v.Covers(known) {
			break
		}
	}
	return vote{Vote: known}, nil
}

func (j *Judge) storedVote(log head.LogID) pledge.Vote {
	stored, _ := j.env.Store.Get(voteKey(log))
	v, _ := peer.Decode[pledge.Vote](stored) // Having none is normal.
	return v
}

// noteVote adds v to the stored vote, and returns the sum.
func (j *Judge) noteVote(log head.LogID, v pledge.Vote) pledge.Vote {
	j.voting.Lock()
	defer j.voting.Unlock()
	v = v.With(j.storedVote(log))
	var b kv.Batch
	b.Set(voteKey(log), peer.Encode(v))
	j.env.Store.WriteSync(&b)
	return v
}

// outcome is what the answers to a motion add up to.
type outcome struct {
	carried bool
	// round is the highest that any voter has promised, and latest the vote with the highest accepted ballot.
	round  uint64
	latest vote
	// follower is an auditor that has a branch, if one has answered.
	follower string
}

// move asks every auditor, and returns once a majority has answered, or one that has a branch.
// Those that are leaving may have chosen before their successors came, so a majority of them must answer too.
func (j *Judge) move(ctx context.Context, d *directory.Directory, asked motion) (o outcome, err error) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	type answer struct {
		vote
		from string
		err  error
	}
	answers := make(chan answer, len(d.Authors())+1)
	own, err := j.serveVote(ctx, j.env.Self, asked)
	answers <- answer{own, j.env.Self, err}
	others := d.Sources(j.env.Self, directory.Auditor)
	for _, auditor := range others {
		go func() {
			v, err := askVote.Call(ctx, j.env.Net, auditor, asked)
			answers <- answer{v, auditor, err}
		}()
	}
	missing, agreed := len(d.Auditors())/2+1, true
	leavers := len(d.Leavers(directory.Auditor))
	missingLeavers := min(leavers/2+1, leavers)
	for range len(others) + 1 {
		a := <-answers
		if a.err != nil {
			continue
		} else if a.HasBranch {
			return outcome{follower: a.from}, nil
		}
		o.round, agreed = max(o.round, a.Promised.Round), agreed && a.Promised == asked.Ballot
		if a.Accepted.Compare(o.latest.Accepted) > 0 {
			o.latest = a.vote
		}
		if d.IsLeaving(a.from) {
			missingLeavers--
		} else {
			missing--
		}
		if missing <= 0 && missingLeavers <= 0 {
			o.carried = agreed
			return o, nil
		}
	}
	return o, errNoMajority
}

// elect returns the head that a majority has chosen, which need not be the candidate.
func (j *Judge) elect(ctx context.Context, d *directory.Directory, round uint64, candidate pledge.Claim) (pledge.Claim, error) {
	for range motionTries {
		asked := motion{Log: candidate.Log, Serial: d.Serial(), Ballot: pledge.Ballot{Round: round + 1, Lot: rand.Uint64()}}
		o, err := j.move(ctx, d, asked)
		if o.carried {
			asked.First = cmp.Or(o.latest.First, &candidate)
			if o, err = j.move(ctx, d, asked); o.carried {
				return *asked.First, nil
			}
		}
		if round = o.round; err != nil || o.follower != "" || !clock.Sleep(ctx, rand.N(outbidPause)) {
			break
		}
	}
	return pledge.Claim{}, errNoMajority
}
