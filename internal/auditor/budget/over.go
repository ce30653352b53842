package budget

import "keelstone.example/treepollen/head"

// IsOver reports whether this auditor has counted more heads in a period than its log may sign.
func (b *Budget) IsOver(log *head.Log, p Period) bool {
	allowed := log.HeadsPerHour * int(min(max(p.Span, 1), 1<<20))
	return len(b.marked(log, p, allowed+1)) > allowed
}
