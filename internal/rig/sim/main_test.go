package sim_test

import (
	"testing"

	"keelstone.example/treepollen/internal/machine/bubble"
)

func TestMain(m *testing.M) { bubble.RunRoomily(m) }
