/** Keeping enough sound copies of each file, on the right depots. */
package tideline.files.keep;
