/** Real sockets and threads for the interfaces of {@code sync.host}, and the discovery of neighbours. */
package tideline.server.net;
