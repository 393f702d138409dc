import htsjdk.samtools.SAMFileWriterFactory;
import htsjdk.samtools.SamReaderFactory;
import htsjdk.samtools.ValidationStringency;
import java.nio.file.Path;

/**
 * Writes a BAM file's reads as BAM or CRAM, with the defaults of htsjdk.
 *
 * <p>Usage: java Convert.java REFERENCE FROM TO
 */
public class Convert {
  public static void main(String[] args) throws Exception {
    var readers = SamReaderFactory.make().validationStringency(ValidationStringency.SILENT);
    var writers = new SAMFileWriterFactory();
    try (var from = readers.open(Path.of(args[1]));
        var to = writers.makeWriter(from.getFileHeader(), true, Path.of(args[2]), Path.of(args[0]))) {
      from.forEach(to::addAlignment);
    }
  }
}
