package directory

import "crypto/ed25519"

// Keys lists the keys under which peers accept the node, the newest first.
func (n Node) Keys() []ed25519.PublicKey {
	if n.OldKey == nil {
		return []ed25519.PublicKey{n.Key}
	}
	return []ed25519.PublicKey{n.Key, n.OldKey}
}

// HasKey reports whether key is the node's key, or its old one.
func (n Node) HasKey(key any) bool { return n.Key.Equal(key) || n.OldKey != nil && n.OldKey.Equal(key) }

// Signed reports whether one of a listed node's keys has signed message.
func (n Node) Signed(message, signature []byte) bool {
	return ed25519.Verify(n.Key, message, signature) || n.OldKey != nil && ed25519.Verify(n.OldKey, message, signature)
}

// Continues reports whether n is the node that an earlier edition listed as old, with the same disk.
// One whose key was replaced with no overlap is another node.
func (n Node) Continues(old Node) bool {
	return n.Name == old.Name && n.Role == old.Role && n.HasKey(old.Key)
}
