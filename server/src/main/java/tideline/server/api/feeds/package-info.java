/** The change feed: the log's writes as server-sent events. */
package tideline.server.api.feeds;
