package directory

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/shared/placement"
)

// MaxProposalSize has room for an edition and a source, with JSON's escapes.
const MaxProposalSize = 4 * MaxSize

// A Proposal is an edition on its way from keeper to keeper.
//
// Its file has no edition, only what one is made from. Each keeper makes it anew, so the proposer can
// slip in nothing that a review would not list: no chosen shards, and no spelling that two parsers read differently.
//
// If the keepers change, the present ones first sign the hand-over. The new ones then sign the edition that has it.
type Proposal struct {
	file proposalFile
	last *Directory // nil before the first edition
	next *Directory // unsigned, and without the new hand-over
}

type proposalFile struct {
	Version  int       `json:"treepollen_proposal"`
	Proposer []byte    `json:"proposer"`
	Time     time.Time `json:"time"`
	Lot      []byte    `json:"lot"`
	Last     string    `json:"last_edition"`
	Source   string    `json:"source"`
	// Signatures, by their keepers' keys.
	Handover map[string][]byte `json:"handover_signatures"`
	Edition  map[string][]byte `json:"edition_signatures"`
}

// Propose starts the edition that follows last, which is nil for the first. Nobody has signed it yet.
func Propose(last *Directory, spec Spec, proposer ed25519.PrivateKey, now time.Time) (*Proposal, error) {
	public, _ := proposer.Public().(ed25519.PublicKey)
	file := proposalFile{Version: 1, Proposer: public, Time: now.UTC(), Handover: map[string][]byte{}, Edition: map[string][]byte{}}
	if last != nil {
		file.Last, spec.Serial = string(last.Bytes()), max(spec.Serial, last.Serial()+1)
	}
	spec.Placement, spec.Handovers = Placement{}, nil
	source, err := spec.Source()
	if err != nil {
		return nil, err
	}
	file.Source, file.Lot = string(source), []byte(spec.lot(proposer))
	return file.draft(last)
}

// OpenProposal reads a proposal, and verifies its signatures so far. The edition that it follows must
// verify under keeper. A keeper who knows no edition yet gives nil, and must then read all of the new one.
func OpenProposal(data []byte, keeper ed25519.PublicKey) (*Proposal, error) {
	var file proposalFile
	if err := json.Unmarshal(bytes.TrimPrefix(data, []byte("\ufeff")), &file); err != nil {
		return nil, fmt.Errorf("not a proposal, or a damaged one: %w", err)
	}
	if file.Version != 1 || len(file.Proposer) != ed25519.PublicKeySize || file.Handover == nil || file.Edition == nil {
		return nil, errors.New("not a proposal of version 1")
	}
	if file.Last == "" {
		return file.draft(nil)
	}
	if group, ok := ClaimedGroup([]byte(file.Last)); keeper == nil && ok {
		keeper = group
	} else if keeper == nil {
		keeper = file.Proposer
	}
	last, err := OpenNamed("the edition that it follows", []byte(file.Last), keeper)
	if err != nil {
		return nil, fmt.Errorf(`%w. You or the proposer may need "directory pull"`, err)
	}
	return file.draft(last)
}

func (f proposalFile) draft(last *Directory) (*Proposal, error) {
	spec, err := ParseSource("its source", []byte(f.Source))
	switch {
	case err != nil:
		return nil, err
	case spec.Keepers.IsZero():
		return nil, errors.New("the source names no keepers: put keepers and keepers_needed above its first table")
	case last != nil && last.wasKeptBy(spec.Keepers.Key()):
		return nil, errors.New("these very keepers have handed the directory over before: give one of them a new key")
	case last != nil && !last.Keepers().IsZero() && spec.Keepers.Has(last.keeper):
		return nil, fmt.Errorf(`keepers: %s is the group's key, with which nobody can sign: "directory key --own" prints a keeper's`, FormatKey(last.keeper))
	case last == nil && spec.Serial > 1, last != nil && !last.IsWhole():
		return nil, errors.New(`a proposal needs the whole of the last edition: get it with "directory pull", or sign one alone if you have just taken over`)
	}
	spec.Placement, spec.Handovers = Placement{}, nil
	if last != nil {
		spec = spec.After(last)
		spec.Salt, spec.Handovers = cmp.Or(spec.Salt, last.Salt()), last.spec.Handovers
	}
	p := &Proposal{file: f, last: last}
	if !p.from().Equal(spec.Keepers.Key()) && len(spec.Handovers) >= maxHandovers {
		spec.Handovers = spec.Handovers[1:] // CheckStep tells of it.
	}
	doc, err := spec.draft(f.Proposer, func(Spec) placement.Lot { return placement.Lot(f.Lot) }, f.Time)
	if err != nil {
		return nil, err
	}
	if p.next, err = doc.unsigned(spec.Handovers); err != nil {
		return nil, err
	}
	p.next.spec.EntrySignatures = spec.EntrySignatures
	return p, cmp.Or(checkEach(f.Handover, p.handoverMessage()), checkEach(f.Edition, p.editionMessage()))
}

// unsigned gives the edition that a group is to sign.
func (doc *document) unsigned(handovers []string) (*Directory, error) {
	body, err := doc.text(nil)
	if err != nil {
		return nil, err
	}
	_, shards, _ := bytes.Cut(tidy(body), []byte(shardsHeading))
	doc.ShardsHash = shardsHash(shards)
	if body, err = doc.text(handovers); err != nil {
		return nil, err
	}
	return read(tidy(body), doc.group().Key())
}

func checkEach(signatures map[string][]byte, message []byte) error {
	for keeper, signature := range signatures {
		if key, err := ParseKey(keeper); err != nil || !ed25519.Verify(key, message, signature) {
			return fmt.Errorf("the proposal was changed after %q signed it, or that keeper runs another release", keeper)
		}
	}
	return nil
}

// Bytes is the proposal's file.
func (p *Proposal) Bytes() ([]byte, error) { return json.MarshalIndent(p.file, "", "  ") }

// Last is the edition that the proposal follows, or nil.
func (p *Proposal) Last() *Directory { return p.last }

// Next has the content of the proposed edition, but no signature.
func (p *Proposal) Next() *Directory { return p.next }

// CheckApplicants is [Spec.CheckApplicants] for the entries that the proposal brings.
func (p *Proposal) CheckApplicants(takeUnsigned bool) error {
	if p.last == nil {
		return p.next.spec.CheckApplicants(nil, takeUnsigned)
	}
	return p.next.spec.CheckApplicants(p.last.spec.Nodes, takeUnsigned)
}

// CheckStep is [CheckStep] from the edition that the proposal follows.
func (p *Proposal) CheckStep() error {
	if p.last == nil {
		return nil
	}
	return CheckStep(p.last, p.next)
}

// Code names what a keeper has reviewed. It stays the same while signatures gather.
func (p *Proposal) Code() string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%x %x\n%s", p.from(), sha256.Sum256([]byte(p.file.Last)), p.next.signed))
	return hex.EncodeToString(digest[:16])
}

// from is the key that readers trust now. Before the first edition, operators may have pinned the proposer's.
func (p *Proposal) from() ed25519.PublicKey {
	if p.last == nil {
		return p.file.Proposer
	}
	return p.last.keeper
}

func (p *Proposal) isFromGroup() bool { return p.last != nil && !p.last.Keepers().IsZero() }

func (p *Proposal) present() Group {
	if p.isFromGroup() {
		return p.last.Keepers()
	}
	return Group{[]string{FormatKey(p.from())}, 1}
}

func (p *Proposal) handoverMessage() []byte {
	if p.isFromGroup() {
		return memberMessage(p.from(), handoverMessage(p.next.keeper))
	}
	return handoverMessage(p.next.keeper)
}

// handoverSignature is nil until enough of the present keepers have signed.
func (p *Proposal) handoverSignature() []byte {
	if p.isFromGroup() {
		return p.present().join(p.file.Handover)
	}
	return p.file.Handover[FormatKey(p.from())]
}

func (p *Proposal) changesKeepers() bool { return !p.from().Equal(p.next.keeper) }

// AwaitsHandover reports whether the keepers change, and too few of the present ones have agreed.
func (p *Proposal) AwaitsHandover() bool { return p.changesKeepers() && p.handoverSignature() == nil }

func (p *Proposal) body() []byte {
	if !p.changesKeepers() {
		return p.next.signed
	}
	earlier := handoverComments(p.next.spec.Handovers...)
	return slices.Concat(earlier, handoverComments(handoverLine(p.from(), p.next.keeper, p.handoverSignature())), p.next.signed[len(earlier):])
}

func (p *Proposal) editionMessage() []byte {
	short, _, _ := bytes.Cut(p.body(), []byte(shardsHeading))
	return memberMessage(p.next.keeper, signedMessage(short))
}

// Awaited says who can sign next, and how many of them must.
func (p *Proposal) Awaited() Group {
	group, signatures := p.next.Keepers(), p.file.Edition
	if p.AwaitsHandover() {
		group, signatures = p.present(), p.file.Handover
	}
	rest := slices.DeleteFunc(slices.Clone(group.Members), func(member string) bool { return signatures[member] != nil })
	return Group{rest, max(0, group.Needed-len(group.Members)+len(rest))}
}

// Approve adds whatever signatures this keeper can give now.
func (p *Proposal) Approve(keeper ed25519.PrivateKey) error {
	public, _ := keeper.Public().(ed25519.PublicKey)
	isPresent, isNext := p.present().Has(public), p.next.Keepers().Has(public)
	switch {
	case !isPresent && !isNext:
		return fmt.Errorf("your key, %s, is not one of the keepers'", FormatKey(public))
	case p.AwaitsHandover() && !isPresent:
		return fmt.Errorf("%d more of the present keepers must approve before a new one can", p.Awaited().Needed)
	case p.AwaitsHandover():
		p.file.Handover[FormatKey(public)] = ed25519.Sign(keeper, p.handoverMessage())
	}
	if isNext && !p.AwaitsHandover() && p.Awaited().Needed > 0 {
		p.file.Edition[FormatKey(public)] = ed25519.Sign(keeper, p.editionMessage())
	}
	return nil
}

// Edition gives the signed edition, once no signature is awaited.
func (p *Proposal) Edition() (*Directory, error) {
	if needed := p.Awaited().Needed; needed > 0 {
		return nil, fmt.Errorf("%d more keepers must approve", needed)
	}
	return Open(append(signatureLine(p.next.Keepers().join(p.file.Edition)), p.body()...), p.from())
}
