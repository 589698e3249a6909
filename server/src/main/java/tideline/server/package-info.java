/** Puts a replica together as a process: its folder, its threads, its sockets and its API. */
package tideline.server;
