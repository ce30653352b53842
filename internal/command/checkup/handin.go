package checkup

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/api"
)

// handIn hands some of the relay's common heads back to it, which tells nobody anything.
func (c *checkup) handIn(ctx context.Context) {
	pollen, err := c.ask(ctx, http.MethodGet, c.url, api.PollenPath, nil)
	var p pace
	if err == nil && len(pollen) > 0 {
		p, err = measure(ctx, func(ctx context.Context) error { return c.handBack(ctx, pollen) })
	}
	if err == nil && len(pollen) > 0 {
		err = c.fetchNews(ctx)
	}
	if err == nil {
		err = c.collect(ctx)
	}
	switch {
	case err != nil:
		c.say(Fail, "hand-in", "%v", err)
	case len(pollen) == 0:
		c.say(Note, "hand-in", "not tried: the relay has no cosigned head to give clients yet")
	default:
		c.say(OK, "hand-in", "it gives out common heads, and takes them back as durable")
	}
	if len(p.times) > 1 {
		grade, text := p.judge()
		c.say(grade, "speed", "%s", text)
	}
}

func (c *checkup) handBack(ctx context.Context, pollen []byte) error {
	heads := slices.Collect(head.Split(pollen))
	heads = heads[:min(len(heads), api.MaxBody/head.MaxRawSize)]
	body, err := c.ask(ctx, http.MethodPost, c.url, api.PollinatePath+"?pollen=1&brief=1", slices.Concat(heads...), NewConnection...)
	if err != nil {
		return err
	}
	var answer api.Answer
	if json.Unmarshal(body, &answer) != nil || len(answer.Heads) != len(heads) {
		return notANodesAnswer(c.url, api.PollinatePath)
	}
	for _, result := range answer.Heads {
		if result.Status != api.Durable {
			return fmt.Errorf("it answers one of its own common heads with %.80q", strings.TrimSpace(result.Status+" "+result.Reason))
		}
	}
	if answer.Pollen == nil {
		return fmt.Errorf("the query of %s does not reach the relay, so its clients get neither proofs nor news of forks", api.PollinatePath)
	}
	return nil
}

func (c *checkup) fetchNews(ctx context.Context) error {
	const path = "/v1/forks"
	body, err := c.ask(ctx, http.MethodGet, c.url, path+"?brief=1", nil)
	if err != nil && strings.Contains(err.Error(), api.Adrift) { // The route works, and the check of its health says the rest.
		return nil
	} else if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	var page api.Forks
	if json.Unmarshal(body, &page) != nil || page.Forks == nil {
		return notANodesAnswer(c.url, path)
	}
	return nil
}

// collect shows a made-up ticket, since a common head gets none. Only a relay knows the words for that.
func (c *checkup) collect(ctx context.Context) error {
	switch _, err := c.ask(ctx, http.MethodPost, c.url, api.CollectPath, []byte("none")); {
	case err == nil:
		return notANodesAnswer(c.url, api.CollectPath)
	case !strings.Contains(err.Error(), api.UnknownTicket):
		return fmt.Errorf("%s: %w", api.CollectPath, err)
	}
	return nil
}
