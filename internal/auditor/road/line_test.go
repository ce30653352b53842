package road

import (
	"testing"
	"time"

	"keelstone.example/treepollen/head"
)

// filledLine has heads that all came at tick zero, and as many open questions as it allows.
func filledLine(heads int) (l *line, asked []*inquiry) {
	l = newLine()
	l.enter(heads, askLog, 0)
	for i := l.nextToAsk(0); i != nil; i = l.nextToAsk(0) {
		asked = append(asked, i)
	}
	return l, asked
}

func (l *line) enter(heads int, at step, now ticks) {
	for n := range heads {
		i, _ := l.join(head.Head{}, head.ID{byte(now), byte(now >> 8), byte(n), byte(n >> 8)}, now)
		l.advance(i, at)
	}
}

// firstToGo ticks until the line gives heads up.
func firstToGo(l *line, atEachTick func(now ticks)) (now ticks, heads int) {
	for heads == 0 {
		now++
		atEachTick(now)
		heads = len(l.giveUp(now, false, placesOfLog))
	}
	return now, heads
}

func TestHeadsWaitLongerForALogThatAnswersOthers(t *testing.T) {
	silent, _ := filledLine(200)
	if at, heads := firstToGo(silent, func(ticks) {}); at != silentTime || heads != 200 {
		t.Errorf("at a silent log, %d heads go at tick %d", heads, at)
	}
	busy, asked := filledLine(200)
	at, heads := firstToGo(busy, func(now ticks) {
		if now%10 == 0 {
			busy.endQuestion(true, now)
			busy.leave(asked[0])
			asked = append(asked[1:], busy.nextToAsk(now))
		}
	})
	if at != turnTime || heads != 200-int(turnTime/10) {
		t.Errorf("at a log that answers, %d heads go at tick %d", heads, at)
	}
}

func TestALineAsksAboutFewHeadsAtATimeAndTheNewestFirst(t *testing.T) {
	l, asked := filledLine(maxAsking + 10)
	l.enter(1, askLog, 1)
	if len(asked) != maxAsking || l.nextToAsk(1) != nil {
		t.Errorf("%d questions are open", l.asking)
	}
	l.endQuestion(true, 2)
	if next := l.nextToAsk(2); next.came != 1 {
		t.Errorf("the next head came at tick %d", next.came)
	}
}

func TestARepeatedOfferSharesItsHeadsQuestionAndPatience(t *testing.T) {
	l, asked := filledLine(1)
	if i, isNew := l.join(head.Head{}, asked[0].subject, silentTime-1); isNew || i != asked[0] {
		t.Error("the head has a second inquiry")
	}
	if len(l.giveUp(silentTime, false, placesOfLog)) != 1 {
		t.Error("the repeat has put the head off")
	}
}

func TestAFloodOfUnresolvedHeadsGoesInBulkAndATrickleAtOnce(t *testing.T) {
	const ticksPerBulk, part = ticks(bulkPause / tick), 160
	l, now := newLine(), ticks(0)
	// play counts the heads that go between bulks.
	play := func(bulks int, perTick func() int) (prompt int) {
		for range ticks(bulks) * ticksPerBulk {
			now++
			l.enter(perTick(), conclude, now)
			isBulk := now%ticksPerBulk == 0
			gone := len(l.giveUp(now, isBulk, part))
			if gone > part {
				t.Fatalf("%d heads go together", gone)
			}
			if !isBulk {
				prompt += gone
			}
		}
		return prompt
	}
	if prompt := play(10, func() int { return 5 }); prompt > promptBurst+promptRate+5 {
		t.Errorf("%d heads of a flood go at once", prompt)
	}
	if play(10, func() int { return 0 }); len(l.bySubject) > 0 {
		t.Errorf("%d heads are left", len(l.bySubject))
	}
	trickle := func() int {
		if now%10 == 1 {
			return 1
		}
		return 0
	}
	if prompt := play(100, trickle); prompt != 100*int(ticksPerBulk/10) {
		t.Errorf("only %d heads of a trickle go at once", prompt)
	}
	if play(promptBurst/promptRate+1, func() int { return 0 }); !l.isIdle() {
		t.Errorf("the line stays: %+v", l)
	}
}

func TestAHeadAheadOfEveryAuditorsPollsWaitsLessAmongManyAuditors(t *testing.T) {
	for name, c := range map[string]struct {
		served int64
		every  time.Duration
		want   ticks
	}{
		"80 auditors":         {-1, 25 * time.Millisecond, 5},
		"3 auditors":          {-1, 667 * time.Millisecond, pollTime},
		"another one has it":  {0, 25 * time.Millisecond, pollTime},
		"turns are not known": {-1, time.Hour, pollTime},
	} {
		l := newLine()
		l.enter(1, awaitPoll, 0)
		if at, _ := firstToGo(l, func(ticks) { l.notePolls(c.served, c.every) }); at != c.want {
			t.Errorf("%s: it goes at tick %d, want %d", name, at, c.want)
		}
	}
}
