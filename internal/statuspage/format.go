package statuspage

import (
	"fmt"
	"html/template"
	"strings"
	"time"

	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/plaintext"
)

func functions() template.FuncMap {
	return template.FuncMap{
		"style": func() template.CSS { return template.CSS(style) },
		"text":  plaintext.Escape,
		"lines": escapeLines,
		"num":   groupDigits,
		"count": count,
		"ago":   ago,
		"utc":   func(t time.Time) string { return t.UTC().Format("2006-01-02 15:04:05 UTC") },
	}
}

func escapeLines(text string) string {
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

func count(n int, one, many string) string {
	if n == 1 {
		return "1 " + one
	}
	return groupDigits(n) + " " + many
}

func ago(then time.Time) string {
	switch since := max(clock.Now().Sub(then), 0); {
	case then.IsZero():
		return "never"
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
