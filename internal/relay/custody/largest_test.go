package custody

import (
	"slices"
	"strings"
	"testing"

	"keelstone.example/treepollen/internal/machine/peer/peertest"
)

func TestTheLargestHonestMessagesArrive(t *testing.T) {
	names, owner := make([]Name, maxParcels), strings.Repeat("a", maxOwnerName)
	peertest.Carries(t, Lease, LeaseRequest{Free: make([]Name, maxFreed)}, LeaseReply{Held: names, Keys: names})
	peertest.Carries(t, Detour, DetourRequest{Owner: owner, Held: names, Keys: names}, DetourReply{Free: names})
	peertest.Carries(t, Compare, CompareRequest{Name: owner, Held: names}, CompareReply{})
	peertest.Carries(t, Reveal, RevealRequest{Name: owner, Keys: names}, RevealReply{Shares: make([]KeyShare, maxParcels)})
	peertest.Carries(t, Lacks, Names{names}, Names{names})
	largest := make([]byte, 2*maxContents)
	peertest.Carries(t, Store, StoreRequest{Parcel: largest, Lease: &LeaseRequest{Free: make([]Name, maxFreed)}}, StoreReply{Lease: &LeaseReply{Held: names, Keys: names}})
	peertest.Carries(t, GiveBack, Piece{Owner: owner, Custodian: owner, Data: largest}, PieceReply{})
	for _, parcel := range [][]byte{make([]byte, 64), largest} {
		count := maxTransfer/len(parcel) + 1
		parcels, bequests := slices.Repeat([][]byte{parcel}, count), slices.Repeat([]Bequest{{Parcel: parcel}}, count)
		peertest.Carries(t, Fetch, FetchRequest{Names: names}, Parcels{parcels})
		peertest.Carries(t, Entrust, EntrustRequest{Owner: owner, Parcels: parcels}, Empty{})
		peertest.Carries(t, Bequeath, BequeathRequest{bequests}, Empty{})
		peertest.Carries(t, Rescue, Names{names}, RescueReply{Standing: names, Bequests: bequests})
	}
}
