/**
 * Secondary indexes. An index is derived from the store and follows it at its own pace, so no write waits for one.
 * {@link tideline.query.index.Indexes} is the place to start.
 */
package tideline.query.index;
