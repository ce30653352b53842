package recent

import "testing"

func TestOnlyWhatIsUsedStays(t *testing.T) {
	m := Map[int, int]{Room: 4}
	for i := range 100 {
		m.Put(i, -i)
		m.Get(1)
		m.Get(2)
	}
	m.Delete(2)
	for key, want := range map[int]bool{0: false, 1: true, 2: false, 90: false, 99: true} {
		if value, ok := m.Get(key); ok != want || ok && value != -key {
			t.Errorf("key %d gives %d, %t", key, value, ok)
		}
	}
}
