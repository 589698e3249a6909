/** Brings what earlier releases saved into today's form. Start at {@link tideline.sync.migration.Migrations}. */
package tideline.sync.migration;
