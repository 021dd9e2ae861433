// Package fault tests Tine's guarantees on real processes under load and faults.
// See docs/design/testing.md.
//
//	traffic   the workload of one host, which records what it sends and receives
//	history   that record
//	inject    a local cluster and its faults
//	model     the sequential specification of a workspace
//	validate  the read-back and the checks
//	scenario  one run of all these on one machine
//
// gateway_test.go has a workload and checks of its own, since its calls belong to no one host.
package fault
