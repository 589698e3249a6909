/**
 * Files. Whatever must survive a crash goes through {@link tideline.base.disk.Disk}, so that tests can cut its power.
 */
package tideline.base.disk;
