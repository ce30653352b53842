package kv_test

import (
	"math/rand/v2"
	"testing"

	"keelstone.example/treepollen/internal/machine/kv"
)

func TestAMemorysSizeIsThatOfItsKeysAndValues(t *testing.T) {
	random, m := rand.New(rand.NewPCG(1, 2)), kv.NewMemory()
	key := func() []byte { return []byte{byte(random.IntN(50))} }
	for step := range 2000 {
		var b kv.Batch
		switch random.IntN(10) {
		case 0:
			m = m.CrashImage()
		case 1:
			m.WriteSync(&b)
		case 2:
			b.Delete(key())
		case 3:
			b.DeleteRange(key(), key())
		default:
			b.Set(key(), make([]byte, random.IntN(20)))
		}
		m.Write(&b)
		var want int64
		m.Scan(nil, []byte{0xff}, func(key, value []byte) bool {
			want += int64(len(key) + len(value))
			return true
		})
		if m.Size() != want {
			t.Fatalf("after step %d the size is %d, want %d", step, m.Size(), want)
		}
	}
}
