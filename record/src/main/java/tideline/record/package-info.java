/** Records as clients see them, and a write on its way from a client's edit to the log. */
package tideline.record;
