package nodehttp

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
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

// FetchCPUTimes returns the CPU time that each node has used since it started. A node that does not answer is omitted.
func (c *Client) FetchCPUTimes(ctx context.Context, addresses []string) map[string]time.Duration {
	cpuTimes := map[string]time.Duration{}
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(maxRequestCount)
	for _, address := range addresses {
		group.Go(func() error {
			cpuTime, err := c.fetchCPUTime(ctx, address)
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				cpuTimes[address] = cpuTime
			}
			return err
		})
	}
	_ = group.Wait() // The result shows which nodes failed.
	return cpuTimes
}

func (c *Client) fetchCPUTime(ctx context.Context, address string) (cpuTime time.Duration, err error) {
	err = c.fetchPath(ctx, address, "/metrics", func(body io.Reader) error {
		for scanner := bufio.NewScanner(body); scanner.Scan(); {
			if text, isFound := strings.CutPrefix(scanner.Text(), "process_cpu_seconds_total "); isFound {
				seconds, err := strconv.ParseFloat(text, 64)
				cpuTime = time.Duration(seconds * float64(time.Second))
				return err
			}
		}
		return errors.New("metric process_cpu_seconds_total is absent")
	})
	return cpuTime, err
}
