package httpserver

import (
	"bytes"
	"encoding/hex"

	"golang.org/x/sys/unix"

	"github.com/ciderlane/fedledger/internal/network/transport"
)

// hasDeferrableHello reports whether the unread bytes of the socket with descriptor offer DeferrableProtocol.
func hasDeferrableHello(descriptor int) bool {
	var hello [sniffedSize]byte
	size, _, _ := unix.Recvfrom(descriptor, hello[:], unix.MSG_DONTWAIT|unix.MSG_PEEK)
	return bytes.Contains(hello[:max(0, size)], []byte(transport.DeferrableProtocol))
}

// findToken returns the unverified token in hello, which may be any bytes.
func findToken(hello []byte) (token transport.Token, isFound bool) {
	_, digits, _ := bytes.Cut(hello, []byte(transport.TokenPrefix))
	size, _ := hex.Decode(token[:], digits[:min(len(digits), hex.EncodedLen(len(token)))]) // An error shortens size.
	return token, size == len(token)
}
