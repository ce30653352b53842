package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protowire"

	"keelstone.example/treepollen/internal/procs"
)

const (
	etcdMembers   = 3
	etcdValueSize = 800
)

// startEtcd runs the yardstick for new heads, each member on a core of its own,
// and returns its leader.
func (b *bench) startEtcd(ctx context.Context) (leader target, err error) {
	port, err := procs.FreePorts(2 * etcdMembers)
	if err != nil {
		return leader, err
	}
	addr := func(n int) string { return fmt.Sprintf("127.0.0.1:%d", port+n) }
	var cluster []string
	for i := range etcdMembers {
		cluster = append(cluster, fmt.Sprintf("member-%d=http://%s", i, addr(etcdMembers+i)))
	}
	members := make([]target, etcdMembers)
	for i := range members {
		name, clientURL, peerURL := fmt.Sprintf("member-%d", i), "http://"+addr(i), "http://"+addr(etcdMembers+i)
		members[i], err = b.startPinned(ctx, i, addr(i), b.etcd, "--name", name, "--data-dir", filepath.Join(b.dir, name),
			"--listen-client-urls", clientURL, "--advertise-client-urls", clientURL, "--listen-peer-urls", peerURL,
			"--initial-advertise-peer-urls", peerURL, "--initial-cluster", strings.Join(cluster, ","))
		if err != nil {
			return leader, err
		}
	}
	return leader, eventually(ctx, func() error {
		for _, leader = range members {
			if leads, _ := metric("http://"+leader.addr+"/metrics", "etcd_server_is_leader"); leads == 1 {
				return nil
			}
		}
		return errors.New("etcd has no leader")
	})
}

// onFreshEtcd is the yardstick's side of a comparison. Its clients share one gRPC
// connection, as with etcd's own client.
func (b *bench) onFreshEtcd(ctx context.Context, trial func(writer) error) error {
	return b.apart(func(b *bench) error {
		leader, err := b.startEtcd(ctx)
		if err != nil {
			return err
		}
		transport := &http.Transport{Protocols: new(http.Protocols), MaxConnsPerHost: 1}
		transport.Protocols.SetUnencryptedHTTP2(true)
		defer transport.CloseIdleConnections()
		var left atomic.Int64
		left.Store(burstHeads)
		return trial(func(inFlight int, duration time.Duration) (m measurement, err error) {
			m.tally, err = putInto(ctx, transport, leader, inFlight, duration, &left)
			return m, err
		})
	})
}

// putInto has so many clients write distinct keys, each waiting for its last
// answer, until the time is up or no puts are left.
func putInto(ctx context.Context, transport http.RoundTripper, etcd target, clients int, duration time.Duration,
	left *atomic.Int64,
) (total tally, err error) {
	var mu sync.Mutex
	start := time.Now()
	group, ctx := errgroup.WithContext(ctx)
	for range clients {
		group.Go(func() error {
			for sent := time.Now(); sent.Sub(start) < duration && left.Add(-1) >= 0; sent = time.Now() {
				if err := put(ctx, transport, etcd.addr); err != nil {
					return err
				}
				took := time.Since(sent)
				mu.Lock()
				total.acknowledged = append(total.acknowledged, took)
				mu.Unlock()
			}
			return nil
		})
	}
	err = group.Wait()
	total.elapsed = time.Since(start)
	return total, err
}

// put speaks gRPC by hand, because etcd's JSON gateway would slow it down.
func put(ctx context.Context, transport http.RoundTripper, addr string) error {
	const keyField, valueField = 1, 2
	value := make([]byte, etcdValueSize)
	_, _ = rand.Read(value) // it never fails
	message := protowire.AppendBytes(protowire.AppendTag(nil, keyField, protowire.BytesType), value[:16])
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
