package httpclient

import "net"

// FindDialedConnection returns the result of Stack.Dial below a connection that httptrace reports for a Client.
func FindDialedConnection(connection net.Conn) net.Conn { return findClientSocket(connection).Conn }
