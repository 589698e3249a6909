/** Filters a depot's log by key, for trains that hold only a scope. See docs/protocol.md. */
package tideline.sync.slice;
