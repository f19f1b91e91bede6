package nodehttp

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	requestTimeout  = 2 * time.Second
	maxRequestCount = 128
)

// Client reads the HTTP endpoints of nodes. It keeps no connection open, and is safe for concurrent use.
type Client struct {
	scheme string
	client *http.Client
}

// NewClient returns a Client. A nil tlsConfig selects plaintext.
func NewClient(tlsConfig *tls.Config) *Client {
	transport := &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}
	c := &Client{scheme: "https://", client: &http.Client{Transport: transport, Timeout: requestTimeout}}
	if tlsConfig == nil {
		c.scheme = "http://"
	}
	return c
}

func (c *Client) fetchPath(ctx context.Context, address, path string, parseBody func(io.Reader) error) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.scheme+address+path, nil)
	if err != nil {
		return err
	}
	response, err := c.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if err := parseBody(response.Body); err != nil {
		return fmt.Errorf("GET %s answered %s: %w", request.URL, response.Status, err)
	}
	return nil
}

// FetchHealth returns the health of the node whose HTTP address is address. An unhealthy node is not an error.
func (c *Client) FetchHealth(ctx context.Context, address string) (health Health, err error) {
	err = c.fetchPath(ctx, address, "/health", func(body io.Reader) error { return json.NewDecoder(body).Decode(&health) })
	return health, err
}

// FetchCounters returns the values of the selected series, by address. A selector is a metric name, which sums the metric's
// series, or one series with its labels, as /metrics prints it. A node that does not answer is omitted, as is a series
// that a node lacks.
func (c *Client) FetchCounters(ctx context.Context, addresses, selectors []string) map[string]map[string]float64 {
	counters := map[string]map[string]float64{}
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(maxRequestCount)
	for _, address := range addresses {
		group.Go(func() error {
			return c.fetchPath(ctx, address, "/metrics", func(body io.Reader) error {
				values, err := parseCounters(body, selectors)
				if err == nil {
					mutex.Lock()
					defer mutex.Unlock()
					counters[address] = values
				}
				return err
			})
		})
	}
	_ = group.Wait() // The result shows which nodes failed.
	return counters
}

func parseCounters(body io.Reader, selectors []string) (map[string]float64, error) {
	values := map[string]float64{}
	scanner := bufio.NewScanner(body)
	for scanner.Scan() {
		series, text, _ := strings.Cut(scanner.Text(), " ")
		name, _, _ := strings.Cut(series, "{")
		for _, selector := range selectors {
			if selector != series && selector != name {
				continue
			}
			value, err := strconv.ParseFloat(text, 64)
			if err != nil {
				return nil, fmt.Errorf("series %s: %w", series, err)
			}
			values[selector] += value
		}
	}
	if scanner.Err() == nil && len(values) == 0 {
		return nil, fmt.Errorf("the series %q are absent", selectors)
	}
	return values, scanner.Err()
}
