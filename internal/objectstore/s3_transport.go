package objectstore

import (
	"bytes"
	"context"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
)

// maxDocumentSize bounds one page of a listing, which has 1,000 names of at most 1 KiB.
const maxDocumentSize = 16 << 20

// validatingTransport rejects the responses that minio-go would take for an absence: it decodes any XML document as an empty
// listing, and any status 404 as NoSuchKey. It also gives each page of a listing its own timeout, because minio-go hides the pages.
type validatingTransport struct{ http.RoundTripper }

func (t validatingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	isQuery := request.URL.RawQuery != ""
	if isQuery {
		ctx, cancel := context.WithTimeout(request.Context(), requestTimeout)
		defer cancel()
		request = request.WithContext(ctx)
	}
	response, err := t.RoundTripper.RoundTrip(request)
	switch {
	case err != nil:
		return nil, err
	case request.URL.Query().Has("list-type") && response.StatusCode == http.StatusOK:
		return bufferDocument(response, "ListBucketResult")
	case isQuery:
		return bufferDocument(response, "")
	case request.Method == http.MethodGet && response.StatusCode == http.StatusNotFound:
		return bufferDocument(response, "Error")
	}
	return response, nil
}

// bufferDocument reads the body of response into memory. Unless rootName is empty, the body must be XML with that root element.
func bufferDocument(response *http.Response, rootName string) (*http.Response, error) {
	defer response.Body.Close()
	content, err := io.ReadAll(io.LimitReader(response.Body, maxDocumentSize))
	if err != nil {
		return nil, err
	}
	var document struct{ XMLName xml.Name }
	if rootName != "" && (xml.Unmarshal(content, &document) != nil || document.XMLName.Local != rootName) {
		return nil, fmt.Errorf("the response has status %d and the body %.200q: expected the XML element %s", response.StatusCode, content, rootName)
	}
	response.Body = io.NopCloser(bytes.NewReader(content))
	return response, nil
}
