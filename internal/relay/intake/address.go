package intake

import "keelstone.example/treepollen/internal/machine/visitor"

// A source is the unit that resources are shared between: all the addresses
// that one client can choose from.
type source = visitor.ID
