/** The calls that read and write records. */
package tideline.server.api.records;
