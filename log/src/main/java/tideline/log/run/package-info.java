/** A depot's log sorted by key, and the slices of it that scoped replicas are sent. Start at {@link tideline.log.run.RunShelf}. */
package tideline.log.run;
