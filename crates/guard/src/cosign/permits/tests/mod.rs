mod pool;
mod registration;
