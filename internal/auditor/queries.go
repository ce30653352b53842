package auditor

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/api"
	"keelstone.example/treepollen/internal/entry"
	"keelstone.example/treepollen/internal/feed"
	"keelstone.example/treepollen/internal/kv"
	"keelstone.example/treepollen/internal/ledger"
)

// question is a query's parameters.
type question struct {
	logs  []*head.Log
	after feed.Key
	size  string
}

func (a *Auditor) query(needsOrigin bool, answer func(question) (any, error)) http.HandlerFunc {
	return ledger.WhenReady(a.Ready, func(w http.ResponseWriter, r *http.Request) {
		logs := a.env.Directory.Get().Logs()
		q := question{logs: logs.All(), size: r.FormValue("size")}
		if origin := r.FormValue("origin"); origin != "" {
			log, known := logs.ByOrigin(origin)
			if !known {
				ledger.WriteError(w, http.StatusNotFound, fmt.Sprintf("no log has the origin %.200q", origin))
				return
			}
			q.logs = []*head.Log{log}
		} else if needsOrigin {
			ledger.WriteError(w, http.StatusBadRequest, "the origin parameter is missing")
			return
		}
		after, err := hex.DecodeString(r.FormValue("after"))
		if err != nil || len(after) != 0 && len(after) != feed.KeySize {
			ledger.WriteError(w, http.StatusBadRequest, `after must be the "next" of an earlier answer`)
			return
		}
		copy(q.after[:], after)
		result, err := answer(q)
		if err != nil {
			ledger.WriteError(w, http.StatusBadRequest, err.Error())
			return
		}
		ledger.WriteJSON(w, http.StatusOK, result)
	})
}

func (a *Auditor) page(keys []feed.Key) api.Heads {
	page := api.Heads{Heads: a.Ledger.Describe(keys)}
	if len(keys) == ledger.PageSize {
		page.Next = hex.EncodeToString(keys[len(keys)-1][:])
	}
	return page
}

func (a *Auditor) heads(q question) (any, error) {
	size, err := strconv.ParseInt(q.size, 10, 64)
	if err != nil || size < 0 {
		return nil, errors.New("size must be a whole number that is not negative")
	}
	prefix := entry.SizePrefix(entry.KindHead, q.logs[0].ID(), size)
	var keys []feed.Key
	a.Ledger.Feed.Scan(slices.MaxFunc([][]byte{prefix, append(q.after[:], 0)}, bytes.Compare), kv.End(prefix), func(record feed.Record) bool {
		keys = append(keys, record.Key)
		return len(keys) < ledger.PageSize
	})
	return a.page(keys), nil
}

func (a *Auditor) unresolved(q question) (any, error) {
	return a.page(a.Ledger.Judge.Unresolved(q.logs[0].ID(), q.after, ledger.PageSize)), nil
}

func (a *Auditor) rate(q question) (any, error) {
	keys := slices.DeleteFunc(slices.Clone(a.Ledger.Budget.State(q.logs[0]).Report.Heads), func(key feed.Key) bool {
		return bytes.Compare(key[:], q.after[:]) <= 0
	})
	slices.SortFunc(keys, func(a, b feed.Key) int { return bytes.Compare(a[:], b[:]) })
	return a.page(keys[:min(len(keys), ledger.PageSize)]), nil
}

func (a *Auditor) forks(q question) (any, error) {
	forks := a.Ledger.Judge.Forks(q.logs, q.after, ledger.PageSize)
	page := api.Forks{Forks: make([]json.RawMessage, len(forks))}
	for i, fork := range forks {
		page.Forks[i] = fork.JSON
	}
	if len(forks) == ledger.PageSize {
		page.Next = hex.EncodeToString(forks[len(forks)-1].Key[:])
	}
	return page, nil
}
