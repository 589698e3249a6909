/** The conversation by which two replicas find out whether they hold the same writes under the same tags. */
package tideline.sync.forkcheck;
