/** Decides which records a replica holds, and changes that while it runs. */
package tideline.sync.scope;
