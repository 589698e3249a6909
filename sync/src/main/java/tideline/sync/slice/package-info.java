/** The delta of a scoped replica: a depot sends slices of its log, and the replica logs them as sparse blocks. */
package tideline.sync.slice;
