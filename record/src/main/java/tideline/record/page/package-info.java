/** The page: some records' merge state stored column by column, as a snapshot carries it. */
package tideline.record.page;
