/** Finds replicas that hold different writes under the same tags, and makes their records alike. */
package tideline.sync.fork;
