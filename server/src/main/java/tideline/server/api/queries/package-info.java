/** The calls that search, and those that define indexes. */
package tideline.server.api.queries;
