package hypercube.store.input;

import java.io.Serializable;
import java.util.Iterator;
import org.apache.hadoop.conf.Configuration;

/** A piece of a CSV file, with the file's layout: all that an executor needs to read it. */
record CsvTask(CsvFile.Piece piece, CsvLayout layout) implements Serializable {
    boolean startsFile() {
        return piece.start() == 0;
    }

    Iterator<CsvLine> records(Configuration hadoop) {
        return CsvReader.open(piece, layout.dialect(), hadoop);
    }
}
