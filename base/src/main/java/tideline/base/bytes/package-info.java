/** Reading and writing the integers, strings and checksums of which every format here is made. */
package tideline.base.bytes;
