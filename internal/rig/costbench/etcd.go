package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
)

const etcdMembers = 3

// measureEtcd is the yardstick for new heads: each is put, unverified, into a three-member etcd.
// The clients share one gRPC connection, as with etcd's own client.
func measureEtcd(ctx context.Context, b *bench) error {
	leader, err := b.startEtcd(ctx)
	if err != nil {
		return err
	}
	transport := &http.Transport{Protocols: new(http.Protocols), MaxConnsPerHost: 1}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	l := &load{each: 1, next: b.world.unseen(b.world.notes[:1]), dial: func(int) sender {
		return func(value []byte) (int, error) { return 1, put(ctx, transport, leader, value) }
	}}
	inFlight, err := l.climb(ctx, b)
	if err != nil {
		return err
	}
	got, err := l.run(ctx, inFlight, 0, b.duration)
	b.note("%.0f puts/s, p99 %.0f ms, %d in flight", got.rate(), got.p99(), inFlight)
	return err
}

// startEtcd gives each member a core of its own, and returns the leader's address.
func (b *bench) startEtcd(ctx context.Context) (leader string, err error) {
	port, err := b.ports(2 * etcdMembers)
	if err != nil {
		return "", err
	}
	var cluster []string
	for i := range etcdMembers {
		cluster = append(cluster, fmt.Sprintf("member-%d=http://%s", i, loopback(port+etcdMembers+i)))
	}
	for i := range etcdMembers {
		name, peerURL, _ := strings.Cut(cluster[i], "=")
		clientURL := "http://" + loopback(port+i)
		if _, err := b.start(ctx, b.cores.pinned[i], loopback(port+i), "etcd", "--name", name, "--data-dir", filepath.Join(b.dir, name),
			"--listen-client-urls", clientURL, "--advertise-client-urls", clientURL, "--listen-peer-urls", peerURL,
			"--initial-advertise-peer-urls", peerURL, "--initial-cluster", strings.Join(cluster, ",")); err != nil {
			return "", err
		}
	}
	err = eventually(ctx, func() error {
		for i := range etcdMembers {
			if leader = loopback(port + i); metric(leader, "etcd_server_is_leader") == 1 {
				return nil
			}
		}
		return errors.New("etcd has no leader")
	})
	return leader, err
}

// put speaks gRPC by hand, because etcd's JSON gateway would slow it down.
func put(ctx context.Context, transport http.RoundTripper, addr string, value []byte) error {
	const keyField, valueField = 1, 2
	key := sha256.Sum256(value)
	message := protowire.AppendBytes(protowire.AppendTag(nil, keyField, protowire.BytesType), key[:16])
	message = protowire.AppendBytes(protowire.AppendTag(message, valueField, protowire.BytesType), value)
	frame := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+addr+"/etcdserverpb.KV/Put", bytes.NewReader(frame))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/grpc")
	request.Header.Set("TE", "trailers")
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if _, err := io.Copy(io.Discard, response.Body); err != nil {
		return err
	}
	if response.Trailer.Get("Grpc-Status") != "0" {
		return fmt.Errorf("etcd refused a put: %v %v", response.Header, response.Trailer)
	}
	return nil
}
