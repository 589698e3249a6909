/** How a file is named, cut into chunks, checked and laid out on a disk. */
package tideline.files.content;
