package intake

import (
	"testing"

	"github.com/valyala/fasthttp"
)

func TestMain(m *testing.M) {
	// The first answer starts a goroutine that never ends, which must not happen in a bubble.
	new(fasthttp.ResponseHeader).Header()
	m.Run()
}
