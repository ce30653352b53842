package page

import (
	"fmt"
	"html/template"
	"strings"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/plaintext"
)

func functions() template.FuncMap {
	return template.FuncMap{
		"style": func() template.CSS { return template.CSS(style) },
		"text":  plaintext.Escape,
		"lines": escapeLines,
		"num":   groupDigits,
		"ago":   ago,
		"heard": heard,
		"utc":   func(t time.Time) string { return t.UTC().Format("2006-01-02 15:04:05 UTC") },
	}
}

// maxShown bounds a head on a page. The files have all of it.
const maxShown = 4 << 10

func escapeLines(text string) string {
	if len(text) > maxShown {
		text = text[:maxShown] + "\n[cut short]"
	}
	lines := strings.Split(strings.TrimSuffix(text, "\n"), "\n")
	for i, line := range lines {
		lines[i] = plaintext.Escape(line)
	}
	return strings.Join(lines, "\n")
}

// groupDigits formats a whole number that is not negative.
func groupDigits(number any) string {
	digits := fmt.Sprint(number)
	for at := len(digits) - 3; at > 0; at -= 3 {
		digits = digits[:at] + "," + digits[at:]
	}
	return digits
}

func heard(then time.Time) string {
	if then.IsZero() {
		return "no news since this node started"
	}
	return "heard " + ago(then)
}

func ago(then time.Time) string {
	switch since := max(clock.Now().Sub(then), 0); {
	case since < 2*time.Minute:
		return fmt.Sprintf("%d s ago", since/time.Second)
	case since < 2*time.Hour:
		return fmt.Sprintf("%d min ago", since/time.Minute)
	case since < 48*time.Hour:
		return fmt.Sprintf("%d h ago", since/time.Hour)
	default:
		return fmt.Sprintf("%d days ago", since/(24*time.Hour))
	}
}
