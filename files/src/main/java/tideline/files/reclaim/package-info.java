/** Deleting the files that no value refers to. */
package tideline.files.reclaim;
