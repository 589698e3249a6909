/** What every other module builds on, none of it particular to replication. */
package tideline.base;
