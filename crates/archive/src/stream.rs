//! A large file, as a sequence of packs.

use std::io::{self, Cursor, Read};

use tovana_protocol::encode;

use crate::{Archive, PackId};

const ROW_BYTES: u64 = 256 << 10;
const ROWS_PER_PACK: u64 = 32;

struct StreamReader<I> {
    rows: I,
    current_row: Cursor<Vec<u8>>,
}

impl Archive {
    /// Archives what `reader` yields, with bounded memory.
    pub fn write_stream(&self, mut reader: impl Read) -> io::Result<Vec<PackId>> {
        let mut packs = Vec::new();
        loop {
            let mut bytes = Vec::new();
            if reader.by_ref().take(ROW_BYTES * ROWS_PER_PACK).read_to_end(&mut bytes)? == 0 {
                return Ok(packs);
            }
            let rows = (0..).zip(bytes.chunks(ROW_BYTES as usize).map(|row| encode(&row)));
            packs.push(self.write_rows(rows).map_err(io::Error::other)?);
        }
    }

    /// Reads what [`Self::write_stream`] has archived.
    pub fn open_stream(&self, packs: Vec<PackId>) -> impl Read + Send + use<> {
        let archive = self.clone();
        let rows = packs.into_iter().flat_map(move |pack| {
            let archive = archive.clone();
            (0..ROWS_PER_PACK).map_while(move |key| archive.read_row(pack, key).transpose())
        });
        let rows = rows.map(|row| row.map_err(io::Error::other));
        StreamReader { rows, current_row: Cursor::default() }
    }
}

impl<I: Iterator<Item = io::Result<Vec<u8>>>> Read for StreamReader<I> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.current_row.position() == self.current_row.get_ref().len() as u64 {
            self.current_row = Cursor::new(self.rows.next().transpose()?.unwrap_or_default());
        }
        self.current_row.read(buffer)
    }
}
