/** The HTTP API's table of routes. Each family of calls has a package below this one. */
package tideline.server.api;
