/** The benchmark of files. */
package tideline.lab.bench.files;
