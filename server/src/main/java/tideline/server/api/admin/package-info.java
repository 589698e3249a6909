/** The calls for operators: status, metrics, backups and the status page. */
package tideline.server.api.admin;
