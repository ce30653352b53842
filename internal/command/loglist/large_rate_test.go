package loglist

import (
	"testing"

	"keelstone.example/treepollen/internal/machine/must"
)

func TestALogWithTheLargestRateIsImported(t *testing.T) {
	imported := func(perDay string) int {
		return len(must.Get(Parse("f", []byte("logs/v0\nvkey "+keyA+"\nqpd "+perDay+"\n"))).Logs)
	}
	if imported("86400") != 1 {
		t.Fatal("the log is left out at any rate")
	}
	if imported("2147483647") != 1 {
		t.Error("a log with qpd 2147483647 is left out")
	}
}
