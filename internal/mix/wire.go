package mix

import "keelstone.example/treepollen/internal/peer"

var (
	// Deal goes from a relay to one of its carriers.
	Deal = peer.Method[Part, Receipt]("mix.deal/1")
	// Pass asks any relay to publish a part's heads. Part.Crowd is ignored.
	Pass = peer.Method[Part, Receipt]("mix.pass/1")
	// Refer shows an auditor heads that could not be published. It has only Part.Heads.
	Refer = peer.Method[Part, Receipt]("mix.refer/1")
)

// Part is what one relay sends another in one step.
type Part struct {
	// Crowd says that the sender has just had 50 distinct clients of its own.
	Crowd bool `cbor:"1,keyasint,omitempty"`
	// Heads have had their crowd. They are canonical and sorted.
	Heads [][]byte `cbor:"2,keyasint,omitempty"`
	// Stuck are the sender's own heads, for the receiver to refer to an auditor.
	Stuck [][]byte `cbor:"3,keyasint,omitempty"`
}

// Receipt is empty: the answer must not tell what the receiver holds.
type Receipt struct{}

// Message is a part with its address.
type Message struct {
	To string
	// Dealt selects the method Deal rather than Pass.
	Dealt bool
	Part  Part
}
