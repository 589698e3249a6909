/** Queries over one collection: selectors, sorting and paging. {@link tideline.query.QueryExecutor} is the place to start. */
package tideline.query;
