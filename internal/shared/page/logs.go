package page

import (
	"net/http"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/ledger"
)

// LogsFile serves the directory's logs, with the keys that verify evidence against them.
func LogsFile(d *directory.Live) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		file, err := head.FormatLogs(d.Get().Logs().Configs())
		if err != nil {
			ledger.WriteError(w, http.StatusInternalServerError, err.Error())
			return
		}
		w.Header().Set("Content-Disposition", `attachment; filename="logs.toml"`)
		Send(w, "application/toml", file)
	}
}
