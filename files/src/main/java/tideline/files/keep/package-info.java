/** Keeping enough sound copies of each file, for as long as a record refers to it. */
package tideline.files.keep;
