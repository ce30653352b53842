package replica

import (
	"encoding/binary"
	"errors"
	"testing"
)

func TestAPullEndsThoughARelaysEmptyPagesDoNot(t *testing.T) {
	w := newWorld(1, "auditor", "relay")
	w.assign("auditor", "relay")
	p := w.nodes["auditor"].Pull("relay")
	p.unasked, p.differ = nil, []difference{{span: Span{Buckets: []byte{0}}}}
	for page := range uint64(2 * maxBarren) {
		if err := take(p, Reply{Next: binary.BigEndian.AppendUint64([]byte{0, 0}, page+1)}); err != nil {
			if !errors.Is(err, ErrChanged) || page < maxBarren {
				t.Errorf("page %d: %v", page, err)
			}
			return
		}
	}
	t.Error("the pull goes on")
}
