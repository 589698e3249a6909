/** HTTP/1.1 on Netty, with a virtual thread for each connection and a bound on what any client can cost. */
package tideline.server.http;
