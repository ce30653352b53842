package cli

import (
	"testing"

	"keelstone.example/treepollen/internal/machine/offline"
)

func TestMain(m *testing.M) { offline.Main(m) }
