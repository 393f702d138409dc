//! Reads the text of a SAM file, as far as the rules need it.

#[derive(Clone)]
pub struct SamFile {
    /// Without its folder.
    pub name: String,
    pub groups: Vec<ReadGroup>,
    pub reads: Vec<Read>,
    /// As it is stored, in any format.
    pub bytes: Vec<u8>,
}

#[derive(Clone)]
pub struct ReadGroup {
    pub id: String,
    pub sample: Option<String>,
}

#[derive(Clone)]
pub struct Read {
    pub name: String,
    pub flags: u16,
    pub contig: String,
    pub position: usize,
    pub mapq: u8,
    /// Each operation's length and letter.
    pub cigar: Vec<(usize, char)>,
    pub mate_position_on_same_contig: Option<usize>,
    /// `TLEN`, without its sign.
    pub template_length: usize,
    /// Empty without `SEQ`.
    pub bases: Vec<char>,
    /// Empty without `QUAL`.
    pub qualities: Vec<u8>,
    pub group: Option<String>,
}

impl SamFile {
    pub fn parse(name: &str, text: &str, bytes: Vec<u8>) -> SamFile {
        let group = |line| ReadGroup { id: tag(line, "ID:").unwrap(), sample: tag(line, "SM:") };
        SamFile {
            name: name.into(),
            bytes,
            groups: text.lines().filter(|line| line.starts_with("@RG")).map(group).collect(),
            reads: text.lines().filter(|line| !line.starts_with('@')).map(Read::parse).collect(),
        }
    }
}

impl Read {
    fn parse(line: &str) -> Read {
        // A star stands for a field that is left out.
        let fields = Vec::from_iter(line.split('\t').map(|it| if it == "*" { "" } else { it }));
        let [
            name,
            flags,
            contig,
            position,
            mapq,
            cigar,
            mate_contig,
            mate,
            length,
            bases,
            qualities,
            ..,
        ] = fields[..]
        else {
            panic!("this is not a read: {line}")
        };
        let has_mate_nearby = (mate_contig == "=" || mate_contig == contig) && mate != "0";
        Read {
            name: name.into(),
            flags: flags.parse().unwrap(),
            contig: contig.into(),
            position: position.parse().unwrap(),
            mapq: mapq.parse().unwrap(),
            cigar: parse_cigar(cigar),
            mate_position_on_same_contig: has_mate_nearby.then(|| mate.parse().unwrap()),
            template_length: length.trim_start_matches('-').parse().unwrap(),
            bases: bases.chars().collect(),
            qualities: qualities.bytes().map(|letter| letter - b'!').collect(),
            group: tag(line, "RG:Z:"),
        }
    }
}

fn parse_cigar(cigar: &str) -> Vec<(usize, char)> {
    let lengths = cigar.split_terminator(|it: char| !it.is_ascii_digit());
    let operations = cigar.chars().filter(|it| !it.is_ascii_digit());
    lengths.map(|length| length.parse().unwrap()).zip(operations).collect()
}

fn tag(line: &str, name: &str) -> Option<String> {
    line.split('\t').find_map(|field| field.strip_prefix(name)).map(String::from)
}
