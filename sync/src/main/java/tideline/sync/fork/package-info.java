/** Finds and repairs forks: second sets of writes under used tags, made by a machine that was reverted with its memory. */
package tideline.sync.fork;
