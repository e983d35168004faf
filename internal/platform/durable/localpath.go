package durable

import (
	"fmt"
	"regexp"
)

// urlPattern matches the scheme of RFC 3986 and one slash, because cleaning a path removes a URL's second.
var urlPattern = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9+.-]*:/`)

// CheckLocalPath refuses a URL as the value of the parameter name. The operating system would take
// "s3://bucket/name" for a path in the local directory "s3:".
func CheckLocalPath(name, path string) error {
	if urlPattern.MatchString(path) {
		return fmt.Errorf("%s is the URL %.200q, but only a local path is supported", name, path)
	}
	return nil
}
