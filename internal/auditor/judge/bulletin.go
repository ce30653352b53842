package judge

import (
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/entry"
)

// AllWithheld implements ledger.Judge.
func (j *Judge) AllWithheld() (all []api.Withheld) {
	for _, log := range j.env.Directory.Get().Logs().All() {
		if !j.Withholding(log) {
			continue
		}
		withheld := api.Withheld{Origin: log.Origin}
		for _, key := range j.Withheld(log.ID()) {
			withheld.Sizes = append(withheld.Sizes, entry.SizeOf(key))
		}
		all = append(all, withheld)
	}
	return all
}
