package main

import (
	"context"

	"keelstone.example/treepollen/internal/api"
)

// A row is one line of the cost table. Each call of measure is one repeat, and
// runs everything that the row compares, one after the other.
type row struct {
	name, about string
	measure     func(context.Context, *bench) ([]figure, error)
}

type figure struct {
	name  string
	value float64
}

const noteMarker, noteFiller = "— ", "— filler.example %012d\n"

const jsonMarker, jsonFiller = `"tree_size"`, `"filler":%d,`

var rows = []row{
	againstBare("settled", "4 settled Ed25519 checkpoints, kept alive", plainLoad),
	againstBare("tls", "the same, with a new TLS connection each", func(b *bench) load {
		l := plainLoad(b)
		l.tls = b.tlsConfig(false)
		return l
	}),
	againstBare("tls-resumed", "the same, resuming the session", func(b *bench) load {
		l := plainLoad(b)
		l.tls = b.tlsConfig(true)
		return l
	}),
	againstBare("pollen", "4 settled checkpoints, with the pollen of 8 logs and 4 proofs", func(b *bench) load {
		l := plainLoad(b)
		l.path, l.check = api.PollinatePath+"?pollen=1", remembering(b.checkProofs)
		return l
	}),
	againstBare("cosigned", "4 settled checkpoints with 3 cosignatures each", func(b *bench) load {
		return b.settledLoad(api.PollinatePath, b.checkpoints(b.world.notes, 3))
	}),
	againstBare("static-ct", "4 settled CT checkpoints", staticCTLoad),
	againstBare("honeybee", "4 settled CT heads in ct-honeybee's JSON", honeybeeLoad),
	againstBare("gossip", "4 settled CT heads in the JSON of the gossip draft", gossipLoad),
	againstBare("miss", "4 settled Ed25519 checkpoints that miss the table", func(b *bench) load {
		return respelled(plainLoad(b), noteMarker, noteFiller)
	}),
	againstBare("miss-static-ct", "4 settled CT checkpoints that miss the table", func(b *bench) load {
		return respelled(staticCTLoad(b), noteMarker, noteFiller)
	}),
	againstBare("miss-honeybee", "the same in ct-honeybee's JSON", func(b *bench) load {
		return respelled(honeybeeLoad(b), jsonMarker, jsonFiller)
	}),
	againstBare("miss-gossip", "the same in the draft's JSON, which names no log", func(b *bench) load {
		return respelled(gossipLoad(b), jsonMarker, jsonFiller)
	}),
	againstEtcd("new", "the best rate of new heads at p99 under 50 ms, 1 and 4 a hand-in, while the mix publishes them", 0),
	againstEtcd("new-unmixed", "the same from 49 clients, so that none leaves the relay", tooFewForCrowd),
	{"sustained", "12,000 new heads a second, for longer than the pool lasts", measureSustained},
	acknowledgementRow("acknowledgement", 100),
	acknowledgementRow("acknowledgement-busy", 500),
	overload{newHeads: headsPerHandIn}.row("overload"),
	overload{newHeads: headsPerHandIn, cold: true}.row("overload-cold"),
	overload{newHeads: 1}.row("overload-single"),
	overload{}.row("overload-settled"),
	overload{newHeads: headsPerHandIn, nginx: true}.row("overload-nginx"),
	overload{newHeads: 1, nginx: true}.row("overload-single-nginx"),
	overload{nginx: true}.row("overload-settled-nginx"),
}

func plainLoad(b *bench) load {
	return b.settledLoad(api.PollinatePath, b.checkpoints(b.world.notes, 0))
}

func staticCTLoad(b *bench) load {
	return b.settledLoad(api.PollinatePath, b.checkpoints(b.world.ct, 0))
}

func honeybeeLoad(b *bench) load { return b.settledLoad(honeybeePath, b.sths("sths")) }

func gossipLoad(b *bench) load { return b.settledLoad(gossipPath, b.sths("v1")) }
