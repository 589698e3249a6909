/** How a depot shares its own link among the peers that are catching up from it. docs/depot-link.md explains it. */
package tideline.sync.uplink;
