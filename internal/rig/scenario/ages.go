package scenario

import (
	"math"
	"time"
)

// Clients hold heads of every age between these.
const (
	Youngest = time.Second
	Oldest   = 120 * 24 * time.Hour
)

// AgeAt returns the age that lies a share of the way from youngest to Oldest, by the logarithm.
func AgeAt(youngest time.Duration, share float64) time.Duration {
	return time.Duration(float64(youngest) * math.Pow(float64(Oldest)/float64(youngest), share))
}
