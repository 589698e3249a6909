/** The messages, and their bytes. docs/protocol.md gives their order. */
package tideline.sync.wire;
