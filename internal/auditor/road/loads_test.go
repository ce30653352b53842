package road

import "testing"

func TestAHomeIsPassedByOnlyWhileItIsFarBehind(t *testing.T) {
	l, homes := loads{open: map[string]int{}}, []string{"a", "b", "c"}
	for _, step := range []struct {
		name string
		adds int
		want string
	}{{"a", 10, "a"}, {"a", 990, "b"}, {"b", 1000, "c"}, {"c", 600, "a"}, {"c", -600, "c"}, {"a", -1000, "a"}} {
		if l.add(step.name, step.adds); l.choose(homes) != step.want {
			t.Errorf("with %v, %s is chosen", l.open, l.choose(homes))
		}
	}
}
