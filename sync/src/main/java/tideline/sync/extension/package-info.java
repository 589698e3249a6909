/** Lets another module use a replica's links. */
package tideline.sync.extension;
