// Package api has the JSON types and limits of the nodes' HTTP API, so that
// servers and clients share one spelling of it.
package api
