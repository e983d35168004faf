package explorer

import (
	"io/fs"
	"net/http"
	"net/http/httptest"
	"path"
	"regexp"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testfeed"
)

func requestPath(requestedPath, entityTag string) *httptest.ResponseRecorder {
	mux, response := http.NewServeMux(), httptest.NewRecorder()
	Handlers{}.RegisterRoutes(testfeed.UnpacedMux{ServeMux: mux})
	request := httptest.NewRequest(http.MethodGet, requestedPath, nil)
	request.Header.Set("If-None-Match", entityTag)
	mux.ServeHTTP(response, request)
	return response
}

func TestEveryAssetIsReachableFromTheStartPage(t *testing.T) {
	referencePattern := regexp.MustCompile(`(?:from |src=|href=)"([^"# ]+)"`)
	isVisited := map[string]bool{}
	for pending := []string{"/"}; len(pending) > 0; pending = pending[1:] {
		assetPath := pending[0]
		if isVisited[assetPath] {
			continue
		}
		isVisited[assetPath] = true
		response := requestPath(assetPath, "")
		if header := response.Header(); response.Code != http.StatusOK || header.Get("Content-Type") == "" || header.Get("Content-Security-Policy") == "" {
			t.Errorf("%s has status %d and header %v, expected 200 with a content type and a policy", assetPath, response.Code, header)
		}
		for _, match := range referencePattern.FindAllStringSubmatch(response.Body.String(), -1) {
			pending = append(pending, path.Join(path.Dir(assetPath), match[1]))
		}
	}
	err := fs.WalkDir(assets, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && entry.Name() != "index.html" && !isVisited["/"+name] {
			t.Errorf("no page refers to %s", name)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestAssetIsRevalidatedByContent(t *testing.T) {
	entityTag := requestPath("/assets/main.js", "").Header().Get("ETag")
	for assetPath, expected := range map[string]int{
		"/assets/main.js":           http.StatusNotModified,
		"/assets/dom.js":            http.StatusOK,
		"/assets/":                  http.StatusNotFound,
		"/assets/pages":             http.StatusNotFound,
		"/assets/..%2fexplorer.go":  http.StatusNotFound,
		"/assets/pages/missing.css": http.StatusNotFound,
	} {
		if actual := requestPath(assetPath, entityTag).Code; actual != expected {
			t.Errorf("%s has status %d, expected %d", assetPath, actual, expected)
		}
	}
}
