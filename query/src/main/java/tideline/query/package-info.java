/** Queries over one collection: selectors, sorting and paging. {@link tideline.query.Search} is the place to start. */
package tideline.query;
