import htsjdk.variant.vcf.VCFFileReader;
import java.nio.file.Paths;

/** Given a VCF and triples of contig, first and last, prints the POS of each row that its index finds. */
public class QueryVcf {
    public static void main(String[] args) {
        try (VCFFileReader vcf = new VCFFileReader(Paths.get(args[0]), true)) {
            for (int at = 1; at < args.length; at += 3) {
                vcf.query(args[at], Integer.parseInt(args[at + 1]), Integer.parseInt(args[at + 2]))
                    .forEachRemaining(row -> System.out.println(row.getStart()));
            }
        }
    }
}
