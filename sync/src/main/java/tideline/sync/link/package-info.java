/** One connection to one peer: its handshake, and the session that runs on it. */
package tideline.sync.link;
